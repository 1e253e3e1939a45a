CREATE TABLE t (id BIGINT PRIMARY KEY, k INT, v VARCHAR(10))
INSERT INTO t VALUES (1, 30, 'c'), (2, 20, 'b'), (3, 10, 'a'), (4, NULL, 'n')
CREATE INDEX by_k ON t (k) ALGORITHM=INPLACE LOCK=NONE
b> SELECT id FROM t FORCE INDEX (by_k) WHERE k = 20 => 2

-- Without ORDER BY, the order of the rows shows which key was read.
SELECT id FROM t FORCE INDEX (by_k) => 4 | 3 | 2 | 1
SELECT v FROM t FORCE KEY (by_k) WHERE v <> 'b' => n | a | c
SELECT id FROM t WHERE k > 0 => 3 | 2 | 1
SELECT id FROM t IGNORE INDEX (by_k) WHERE k > 0 => 1 | 2 | 3
SELECT id FROM t FORCE INDEX (PRIMARY) WHERE k > 0 => 1 | 2 | 3
SELECT id FROM t USE INDEX () WHERE k > 0 => 1 | 2 | 3
SELECT id FROM t x USE INDEX (by_k) WHERE x.k > 0 => 3 | 2 | 1
SELECT id FROM t FORCE INDEX (by_k) WHERE id > 1 => 4 | 3 | 2
SELECT id FROM t FORCE INDEX (by_k) WHERE k > 0 ORDER BY id => 1 | 2 | 3
SELECT COUNT(*) FROM t FORCE INDEX (by_k) => 4
SELECT 'FORCE KEY (PRIMARY)' FROM t FORCE KEY (PRIMARY) WHERE id = 1 => FORCE KEY (PRIMARY)
WITH c AS (SELECT id FROM t FORCE INDEX (missing)) SELECT id FROM c UNION SELECT 1 => error 1176
SELECT id FROM t FORCE INDEX (missing) => error 1176
SELECT id FROM t IGNORE INDEX (missing) => error 1176
SELECT 1 WHERE 1 IN (SELECT id FROM t USE INDEX (missing)) => error 1176
UPDATE t FORCE INDEX (missing) SET k = 1 => error 1176
UPDATE t FORCE INDEX (by_k) SET k = k + 100 WHERE k > 15
SELECT k FROM t FORCE INDEX (by_k) => NULL | 10 | 120 | 130

EXPLAIN PLAN SELECT id FROM t WHERE k = 7 ~> by_k
EXPLAIN SELECT v FROM t WHERE k = 7 ~> by_k
EXPLAIN PLAN SELECT id FROM t FORCE INDEX (by_k) ~> by_k
EXPLAIN PLAN SELECT COUNT(*) FROM t FORCE INDEX (by_k) ~> by_k
EXPLAIN PLAN SELECT id FROM t FORCE INDEX (by_k) WHERE v = 'a' ~> by_k
EXPLAIN PLAN SELECT id FROM t IGNORE INDEX (by_k) WHERE k = 7 !~> by_k
EXPLAIN PLAN SELECT x.id FROM t x JOIN t y ON y.k = x.id WHERE x.id = 1 ~> by_k
EXPLAIN PLAN SELECT x.id FROM t x JOIN t y IGNORE INDEX (by_k) ON y.k = x.id WHERE x.id = 1 !~> by_k
EXPLAIN PLAN DELETE FROM t WHERE k = 7 ~> by_k

ALTER TABLE t ALTER INDEX by_k INVISIBLE
b> EXPLAIN PLAN SELECT id FROM t WHERE k = 7 !~> by_k
b> SELECT id FROM t FORCE INDEX (by_k) => error 1176
SHOW INDEX FROM t WHERE Visible = 'NO' => t,1,by_k,1,k,A,0,NULL,NULL,YES,BTREE,,,NO,NULL
INSERT INTO t VALUES (5, 5, 'e')
ALTER TABLE t ALTER INDEX `by_k` VISIBLE, RENAME INDEX by_k TO renamed
b> SELECT id FROM t FORCE INDEX (renamed) WHERE k < 11 => 5 | 3
DROP INDEX renamed ON t
b> SELECT id FROM t FORCE INDEX (renamed) => error 1176
DROP INDEX renamed ON t => error 1091
DROP INDEX IF EXISTS renamed ON t
