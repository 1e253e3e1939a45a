CREATE TABLE t (id INT PRIMARY KEY, v INT)
INSERT INTO t VALUES (1, 0)

-- The commit checks every value that FOR SHARE has returned, even if the row has its first value again.
BEGIN
SELECT v FROM t WHERE id = 1 FOR SHARE => 0
b> UPDATE t SET v = 5 WHERE id = 1
SELECT v FROM t WHERE id = 1 FOR SHARE => 5
b> UPDATE t SET v = 0 WHERE id = 1
UPDATE t SET v = 6 WHERE id = 1
COMMIT => error 1213

BEGIN
SELECT v FROM t WHERE id = 1 FOR SHARE => 0
b> UPDATE t SET v = 5 WHERE id = 1
SELECT v FROM t WHERE id = 1 FOR SHARE => 5
INSERT INTO t VALUES (2, 5)
b> UPDATE t SET v = 0 WHERE id = 1
COMMIT => error 1213

-- The commit of another holder between the reads is no change.
BEGIN
SELECT v FROM t WHERE id = 1 FOR SHARE => 0
b> BEGIN
b> SELECT v FROM t WHERE id = 1 FOR SHARE => 0
b> INSERT INTO t VALUES (3, 0)
b> COMMIT
SELECT v FROM t WHERE id = 1 FOR SHARE => 0
INSERT INTO t VALUES (2, 0)
COMMIT
SELECT SUM(v), COUNT(*) FROM t => 0,3
