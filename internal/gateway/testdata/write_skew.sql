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

-- A guard is no row, neither for a query nor for a build.
CREATE INDEX by_v ON t (v)
SELECT id, v FROM t FORCE INDEX (by_v) ORDER BY v => 2,5 | 1,7
SELECT LENGTH(name) FROM u ORDER BY name DESC => 1 | 0
