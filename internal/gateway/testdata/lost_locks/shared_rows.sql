CREATE TABLE t (id INT PRIMARY KEY, v INT)
INSERT INTO t VALUES (1, 0)

-- A second read returns the row as it was locked. The commit fails even if the row has that value again.
BEGIN
SELECT v FROM t WHERE id = 1 FOR SHARE => 0
b> UPDATE t SET v = 5 WHERE id = 1
SELECT v FROM t WHERE id = 1 FOR SHARE => 0
b> UPDATE t SET v = 0 WHERE id = 1
UPDATE t SET v = 6 WHERE id = 1
COMMIT => error 1213

BEGIN
SELECT v FROM t WHERE id = 1 FOR SHARE => 0
b> UPDATE t SET v = 5 WHERE id = 1
SELECT v FROM t WHERE id = 1 FOR SHARE => 0
INSERT INTO t VALUES (2, 5)
b> UPDATE t SET v = 0 WHERE id = 1
COMMIT => error 1213
