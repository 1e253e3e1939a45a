CREATE TABLE t (id INT PRIMARY KEY, v INT, u INT, KEY by_v (v), UNIQUE KEY by_u (u))
INSERT INTO t VALUES (1, 0, 1), (2, 0, 2), (3, 0, 3)

-- SET TRANSACTION applies to one transaction.
SET TRANSACTION ISOLATION LEVEL READ COMMITTED
BEGIN
SELECT v FROM t WHERE id = 1 => 0
b> UPDATE t SET v = 1 WHERE id = 1
SELECT v FROM t WHERE id = 1 => 1
BEGIN
SELECT v, @@transaction_isolation FROM t WHERE id = 1 => 1,REPEATABLE-READ
b> UPDATE t SET v = 2 WHERE id = 1
SELECT v FROM t WHERE id = 1 => 1
COMMIT

-- Each statement sees the latest commits and the transaction's own writes.
SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED
SELECT @@transaction_isolation, @@tx_isolation => READ-COMMITTED,READ-COMMITTED
BEGIN
SELECT SUM(v) FROM t => 2
SAVEPOINT before_writes
b> UPDATE t SET v = 3 WHERE id = 1
UPDATE t SET v = 100 WHERE id = 2
ROLLBACK TO before_writes
UPDATE t SET v = v + 1 WHERE id = 1
SELECT v FROM t WHERE id = 4 FOR UPDATE =>
b> INSERT INTO t VALUES (4, 9, 4)
b> DELETE FROM t WHERE id = 3
SELECT v FROM t WHERE id = 4 => 9
SELECT id, v, u FROM t FORCE INDEX (by_v) ORDER BY v => 2,0,2 | 1,4,1 | 4,9,4
INSERT INTO t VALUES (5, 0, 4) => error 1062
COMMIT
b> SELECT v FROM t WHERE id = 1 => 4

-- A later snapshot does not hide a conflict on a row or on a unique value.
BEGIN
UPDATE t SET v = v + 1 WHERE id = 1
b> UPDATE t SET v = v + 10 WHERE id < 3
UPDATE t SET v = v + 1 WHERE id = 2
COMMIT => error 1213
BEGIN
INSERT INTO t VALUES (5, 0, 50)
b> INSERT INTO t VALUES (6, 0, 50)
SELECT COUNT(*) FROM t WHERE id = 6 => 1
COMMIT => error 1213

-- An index does not return a row under the values of two writers.
BEGIN
UPDATE t SET v = 20 WHERE id = 1
b> UPDATE t SET v = 30 WHERE id = 1
SELECT id, v FROM t FORCE INDEX (by_v) WHERE v >= 20 => error 1213
BEGIN
INSERT INTO t VALUES (5, 0, 5)
b> UPDATE t SET v = 40 WHERE id = 1
UPDATE t SET v = 20 WHERE id = 1
b> UPDATE t SET v = 30 WHERE id = 1
SELECT id, v FROM t FORCE INDEX (by_v) WHERE v >= 20 => error 1213

-- Updates by primary key still follow the row's earlier writers.
SET autocommit = 0
UPDATE t SET v = v + 1 WHERE id = 1
b> UPDATE t SET v = v + 10 WHERE id = 2
UPDATE t SET v = v + 1 WHERE id = 2
COMMIT
b> SELECT id, v FROM t FORCE INDEX (by_v) ORDER BY v => 6,0 | 4,9 | 2,21 | 1,31
