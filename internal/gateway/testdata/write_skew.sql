CREATE TABLE t (id INT PRIMARY KEY, v INT)
CREATE TABLE u (name VARCHAR(10) PRIMARY KEY)
b> SET SESSION TRANSACTION ISOLATION LEVEL SERIALIZABLE

-- Write skew through a predicate, against an autocommit statement.
SET TRANSACTION ISOLATION LEVEL SERIALIZABLE
BEGIN
SELECT COUNT(*) FROM u => 0
b> INSERT INTO u SELECT '' FROM DUAL WHERE NOT EXISTS (SELECT * FROM t)
INSERT INTO t VALUES (1, 1)
COMMIT => error 1213

-- Write skew through rows.
SET transaction_isolation = 'SERIALIZABLE'
INSERT INTO t VALUES (1, 1), (2, 1)
BEGIN
b> BEGIN
SELECT SUM(v) FROM t => 2
b> SELECT SUM(v) FROM t => 2
UPDATE t SET v = 0 WHERE id = 1
b> UPDATE t SET v = 0 WHERE id = 2
COMMIT
b> COMMIT => error 1213

-- Readers, and writers of separate tables, do not conflict.
BEGIN
SELECT SUM(v) FROM t => 1
b> UPDATE t SET v = 5 WHERE id = 2
COMMIT
BEGIN
UPDATE t SET v = 7 WHERE id = 1
b> INSERT INTO u VALUES ('x')
COMMIT

-- Against a writer at the default level: a changed row, an absent key, and a phantom in an index.
CREATE INDEX by_v ON t (v)
b> SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ
BEGIN
SELECT v FROM t WHERE id = 2 => 5
b> UPDATE t SET v = 6 WHERE id = 2
UPDATE t SET v = 0 WHERE id = 1
COMMIT => error 1213
BEGIN
SELECT COUNT(*) FROM t WHERE id = 3 => 0
b> INSERT INTO t VALUES (3, 30)
INSERT INTO u VALUES ('y')
COMMIT => error 1213
BEGIN
SELECT id FROM t FORCE INDEX (by_v) WHERE v > 20 ORDER BY v DESC LIMIT 1 => 3
b> INSERT INTO t VALUES (4, 40)
INSERT INTO u VALUES ('y')
COMMIT => error 1213
BEGIN
SELECT COUNT(*) FROM t => 4
b> DELETE FROM t WHERE id = 4
INSERT INTO u VALUES ('y')
COMMIT => error 1213
SELECT COUNT(*) FROM u WHERE name = 'y' => 0

-- Neither its own writes nor a write outside its reads conflict.
BEGIN
SELECT id FROM t ORDER BY id DESC LIMIT 1 => 3
SELECT id FROM t FORCE INDEX (by_v) WHERE v > 20 => 3
b> UPDATE t SET v = 8 WHERE id = 1
UPDATE t SET v = 31 WHERE id = 3
INSERT INTO t VALUES (5, 50)
COMMIT
SELECT id, v FROM t ORDER BY id => 1,8 | 2,6 | 3,31 | 5,50

-- A migration tool replaces its version.
BEGIN
DELETE FROM u
INSERT INTO u VALUES ('x')
COMMIT
SELECT name FROM u => x
