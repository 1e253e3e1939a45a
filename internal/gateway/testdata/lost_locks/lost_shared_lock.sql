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

-- The holder of the shared lock commits first.
UPDATE t SET v = 1 WHERE id = 2
b> BEGIN
b> SELECT id FROM t WHERE id = 0 FOR UPDATE => 0
b> SELECT SUM(v) FROM t => 2
BEGIN
SELECT id FROM t WHERE id = 0 FOR SHARE => 0
UPDATE t SET v = 0 WHERE id = 1
COMMIT
b> UPDATE t SET v = 0 WHERE id = 2
b> COMMIT => error 1213

-- ROLLBACK TO keeps a shared lock, and an exclusive one that has replaced it.
BEGIN
INSERT INTO t VALUES (3, 0)
SAVEPOINT s
SELECT id FROM t WHERE id = 0 FOR SHARE => 0
ROLLBACK TO s
b> UPDATE t SET v = 7 WHERE id = 0
COMMIT => error 1213
BEGIN
SELECT id FROM t WHERE id = 0 FOR SHARE => 0
SAVEPOINT s
SELECT id FROM t WHERE id = 0 FOR UPDATE => 0
ROLLBACK TO s
b> INSERT INTO t SELECT 4, 0 FROM t WHERE id = 0 FOR SHARE
INSERT INTO t VALUES (5, 0)
COMMIT => error 1213
