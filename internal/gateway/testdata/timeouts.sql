CREATE TABLE t (id INT PRIMARY KEY)
INSERT INTO t WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 900) SELECT i FROM n
SELECT /*+ MAX_EXECUTION_TIME(20) */ SLEEP(600) FROM t => error 3024
WITH c AS (SELECT id FROM t) SELECT /*+ MAX_EXECUTION_TIME(20) */ SLEEP(600) FROM c => error 3024
SELECT '/*+ MAX_EXECUTION_TIME(1) */' = '', SLEEP(0.05) => 0,0
PREPARE slow_query FROM 'SELECT SLEEP(600) FROM t'
SET max_execution_time = 20
SELECT COUNT(*) FROM t a, t b, t c, t d WHERE a.id + b.id + c.id + d.id > 0 => error 3024
EXECUTE slow_query => error 3024
SELECT /*+ MAX_EXECUTION_TIME(600000) */ SLEEP(0.05) => 0
-- The limit does not apply to writes, and does not end a transaction.
BEGIN
INSERT INTO t VALUES (SLEEP(0.05))
SELECT SLEEP(600) FROM t => error 3024
COMMIT
SET max_execution_time = 0
SELECT COUNT(*) FROM t => 901
