-- The rows are those of MySQL 8.4, which also executes the statements that fail with 1235 here.
CREATE TABLE t (id INT PRIMARY KEY)

-- A comment outside ASCII does not keep a transaction from beginning or ending.
SET NAMES latin1
BEGIN
INSERT INTO t VALUES (1)
COMMIT /* é */
b> SELECT id FROM t => 1
BEGIN
INSERT INTO t VALUES (2)
BEGIN /* é */
INSERT INTO t VALUES (3)
ROLLBACK -- é
INSERT INTO t VALUES (4)
b> SELECT id FROM t => 1 | 2 | 4
LOCK TABLES t WRITE
/* é */ UNLOCK TABLES
CREATE TABLE unlocked (id INT)
DELETE FROM t

-- A statement that commits implicitly does so wherever it is rejected.
BEGIN
INSERT INTO t VALUES (1)
CREATE TABLE rejected (id INT COMMENT 'é') => error 1235
ROLLBACK
SET NAMES utf8mb4
BEGIN
INSERT INTO t VALUES (2)
/*!50003 CREATE*/ TRIGGER rejected BEFORE INSERT ON t FOR EACH ROW SET @a = 1 => error 1235
ROLLBACK
BEGIN
INSERT INTO t VALUES (3)
CREATE USER rejected_limit WITH MAX_USER_CONNECTIONS 1 => error 1235
ROLLBACK
BEGIN
INSERT INTO t VALUES (4)
FLUSH LOGS => error 1235
ROLLBACK
BEGIN
INSERT INTO t VALUES (5)
CREATE TABLE t (id INT) => error 1050
ROLLBACK
BEGIN
INSERT INTO t VALUES (6)
OPTIMIZE TABLE t => error 1235
ROLLBACK
BEGIN
INSERT INTO t VALUES (7)
SET PASSWORD = '' => error 1235
ROLLBACK
b> SELECT id FROM t => 1 | 2 | 3 | 4 | 5 | 6 | 7
DELETE FROM t

-- These leave the transaction open.
BEGIN
INSERT INTO t VALUES (1)
BEGIN invalid => error 1064
COMMIT invalid => error 1064
CREATE TEMPORARY TABLE scratch (id INT) => error 1235
DROP PREPARE absent ~> error
PREPARE ending FROM 'COMMIT'
EXECUTE ending USING @a => error 1210
SELECT id FROM t => 1
ROLLBACK
SELECT COUNT(*) FROM t => 0

-- Unlike in MySQL, a syntax error in such a statement rolls back: it may be valid there, and then commits.
BEGIN
INSERT INTO t VALUES (1)
CREATE TABLE rejected (id INT invalid) ~> error 1213.*syntax
INSERT INTO t VALUES (2) => error 1213
BEGIN
INSERT INTO t VALUES (3)
PREPARE rejected FROM 'CREATE TABLE rejected (id INT invalid)' => error 1064
INSERT INTO t VALUES (4) => error 1213
INSERT INTO t VALUES (4) => error 1213
BEGIN
CREATE TABLE rejected (id INT invalid) => error 1064
INSERT INTO t VALUES (5) => error 1213
COMMIT
SET autocommit = 0
SELECT COUNT(*) FROM t => 0
CREATE TABLE rejected (id INT invalid) => error 1064
INSERT INTO t VALUES (6)
CREATE TABLE rejected (id INT invalid) => error 1213
SET autocommit = 1
SELECT COUNT(*) FROM t => 0

-- The implicit commit precedes the check of the access mode.
SET SESSION TRANSACTION READ ONLY
START TRANSACTION READ WRITE
INSERT INTO t VALUES (1)
DROP TABLE t => error 1792
ROLLBACK
b> SELECT id FROM t => 1
