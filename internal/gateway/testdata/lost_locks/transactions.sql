CREATE TABLE t (id INT PRIMARY KEY, v INT, KEY by_v (v))
INSERT INTO t VALUES (1, 0), (2, 0)

-- A failed commit ends the transaction, and is not repeated by the next statement.
BEGIN
UPDATE t SET v = 1 WHERE id = 1
SELECT v FROM t FORCE INDEX (by_v) WHERE v > 0 => 1
b> UPDATE t SET v = 2 WHERE id = 1
COMMIT => error 1213
SELECT v FROM t WHERE id = 1 => 2
INSERT INTO t VALUES (3, 0)
b> SELECT COUNT(*) FROM t => 3

-- So does a statement that finds the conflict.
BEGIN
UPDATE t SET v = 1 WHERE id = 3
b> DELETE FROM t WHERE id = 3
SELECT v FROM t FORCE INDEX (by_v) WHERE v > 0 => error 1213
INSERT INTO t VALUES (3, 0)
b> SELECT COUNT(*) FROM t => 3

-- The statement after error 1062 has a new snapshot.
INSERT INTO t VALUES (4, 0), (3, 0) ~> error 1062 .*Duplicate entry '3' for key 't.PRIMARY'
b> INSERT INTO t VALUES (5, 0)
SELECT id FROM t => 1 | 2 | 3 | 5

-- A failed statement leaves nothing behind, and the transaction continues.
BEGIN
INSERT INTO t VALUES (6, 6)
INSERT INTO t VALUES (7, 7), (1, 7) => error 1062
INSERT INTO t VALUES (8, 8), (6, 8) => error 1062
INSERT INTO t VALUES (9, 9), (10, 'text') ~> error
COMMIT
b> SELECT id FROM t FORCE INDEX (by_v) WHERE v > 2 => 6

-- A schema change commits the transaction, and later statements commit by themselves.
BEGIN
INSERT INTO t VALUES (11, 0)
CREATE INDEX second ON t (v, id)
INSERT INTO t VALUES (12, 0)
ROLLBACK
b> SELECT id FROM t WHERE id > 10 => 11 | 12

-- DELETE without WHERE is transactional, and COUNT(*) reads the transaction's rows.
BEGIN
DELETE FROM t
SELECT COUNT(*) FROM t => 0
b> SELECT COUNT(*) FROM t => 7
ROLLBACK
SELECT COUNT(*) FROM t => 7

-- A snapshot does not change.
START TRANSACTION WITH CONSISTENT SNAPSHOT
b> DELETE FROM t WHERE id > 2
SELECT COUNT(*) FROM t FORCE INDEX (by_v) => 7
COMMIT

SET autocommit = 0
INSERT INTO t VALUES (20, 0)
SAVEPOINT first_point
INSERT INTO t VALUES (21, 0)
SAVEPOINT second_point
ROLLBACK TO SAVEPOINT first_point
RELEASE SAVEPOINT second_point => error 1305
b> SELECT COUNT(*) FROM t => 2
SET autocommit = 1
b> SELECT id FROM t FORCE INDEX (by_v) WHERE v = 0 => 2 | 20

-- FOR UPDATE prevents write skew.
BEGIN
SELECT id FROM t WHERE v = 2 FOR UPDATE => 1
UPDATE t SET v = 9 WHERE id = 2
b> UPDATE t SET v = 3 WHERE id = 1
COMMIT => error 1213
BEGIN
SELECT v FROM t WHERE id = 1 FOR SHARE => 3
UPDATE t SET v = 9 WHERE id = 2
b> UPDATE t SET v = 4 WHERE id = 1
COMMIT => error 1213

START TRANSACTION READ ONLY
DELETE FROM t => error 1792
COMMIT
SET TRANSACTION READ ONLY
BEGIN
DELETE FROM t => error 1792
COMMIT
PREPARE remove FROM 'DELETE FROM t WHERE id = ?'
SET @id = 20
EXECUTE remove USING @id
SELECT COUNT(*) FROM t => 2

-- A snapshot older than an index does not read it.
CREATE TABLE other (id INT PRIMARY KEY)
BEGIN
SELECT * FROM other
b> CREATE INDEX third ON t (id, v)
SELECT id FROM t FORCE INDEX (third) => 1 | 2
EXPLAIN PLAN SELECT id FROM t FORCE INDEX (third) !~> third
COMMIT

-- A table lock excludes the sessions of every gateway.
LOCK TABLES t WRITE
INSERT INTO t VALUES (30, 0)
SELECT * FROM other => error 1100
b> BEGIN
b> SELECT * FROM t => error 1213
DROP TABLE other => error 1100
DROP DATABASE transactions => error 1192
LOCK TABLES t READ
DELETE FROM t => error 1099
b> SELECT COUNT(*) FROM t => 3
b> BEGIN
b> DELETE FROM t => error 1213
UNLOCK TABLES
b> DELETE FROM t
