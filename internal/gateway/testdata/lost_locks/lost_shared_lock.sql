CREATE TABLE t (id INT PRIMARY KEY, v INT)
INSERT INTO t VALUES (0, 0), (1, 1), (2, 1)

-- The lock of row 0 keeps the sum positive.
BEGIN
SELECT id FROM t WHERE id = 0 FOR SHARE => 0
SELECT SUM(v) FROM t => 2
b> BEGIN
b> SELECT id FROM t WHERE id = 0 FOR UPDATE => 0
b> SELECT SUM(v) FROM t => 2
b> UPDATE t SET v = 0 WHERE id = 2
b> COMMIT
UPDATE t SET v = 0 WHERE id = 1
COMMIT => error 1213
SELECT SUM(v) FROM t => 1
