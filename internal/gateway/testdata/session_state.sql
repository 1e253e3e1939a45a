CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(9))
INSERT INTO t (name) VALUES ('é')
COMMIT
SELECT ROW_COUNT(), @@last_insert_id => 0,1
SET last_insert_id = 5
SELECT ROW_COUNT(), LAST_INSERT_ID() => 0,5

SET @a = CONCAT('a', 'b'), NAMES utf8mb4 COLLATE utf8mb4_bin, @b = 'b' COLLATE utf8mb4_general_ci
SELECT 'a' = 'A', @@collation_connection, @a, @b => 0,utf8mb4_bin,ab,b
/*!40101 SET NAMES 'utf8mb4' COLLATE 'utf8mb4_unicode_ci' */
SELECT 'a' = 'A ', @@collation_connection => 1,utf8mb4_unicode_ci
SET NAMES utf8mb4 COLLATE no_such_collation ~> ^error
SET NAMES latin1
INSERT INTO t (name) VALUES ('é') => error 1235
SELECT CHAR_LENGTH('é') => error 1235
SELECT COUNT(*) FROM t => 1
SET NAMES utf8mb4
SELECT 'a' = 'A ', CHAR_LENGTH('é') => 0,1

SET completion_type = CHAIN => error 1235
SET insert_id = 77 => error 1235
SET sql_auto_is_null = ON => error 1235
SET explicit_defaults_for_timestamp = 0 => error 1235
SET sql_require_primary_key = 1 => error 1235
SET completion_type = 0, insert_id = 0, sql_auto_is_null = OFF, explicit_defaults_for_timestamp = ON, sql_require_primary_key = 0, default_collation_for_utf8mb4 = 'utf8mb4_0900_ai_ci'

SELECT 5 INTO @`a b`
PREPARE echo FROM 'SELECT ?'
EXECUTE echo USING @`a b` => 5
SELECT @`a b` => 5

-- A characteristic without a scope applies to exactly one transaction.
SET SESSION TRANSACTION READ ONLY
TRUNCATE t => error 1792
DROP TABLE t => error 1792
CREATE USER from_read_only => error 1792
SET TRANSACTION READ WRITE
SELECT COUNT(*) FROM t => 1
DELETE FROM t => error 1792
SET tx_read_only = 0
SET @@transaction_read_only = 1, @@transaction_isolation = 'READ-COMMITTED'
SELECT @@transaction_read_only, @@transaction_isolation => 0,REPEATABLE-READ
BEGIN
SELECT COUNT(*) FROM t => 1
b> INSERT INTO t VALUES (100, 'b')
SELECT COUNT(*) FROM t => 2
DELETE FROM t => error 1792
SET TRANSACTION ISOLATION LEVEL SERIALIZABLE => error 1568
COMMIT
BEGIN /* The first read takes the snapshot. */
b> DELETE FROM t WHERE id = 100
SELECT COUNT(*) FROM t => 1
DELETE FROM t
COMMIT

CREATE USER renamer IDENTIFIED BY 'renamer'
GRANT ALTER, DROP, CREATE ON session_state.* TO renamer
renamer> RENAME TABLE session_state.t TO session_state.u => error 1142
GRANT INSERT ON session_state.* TO renamer
renamer> RENAME TABLE session_state.t TO session_state.u
