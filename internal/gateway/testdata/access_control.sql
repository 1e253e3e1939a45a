CREATE TABLE t (id INT PRIMARY KEY, amount INT DEFAULT 5)
CREATE TABLE secret (id INT PRIMARY KEY, amount INT, KEY secret_key (amount), CONSTRAINT secret_check CHECK (amount > 0))
INSERT INTO t VALUES (1, 10), (2, 20)
INSERT INTO secret VALUES (1, 100)
CREATE USER guest IDENTIFIED BY 'guest', monitor IDENTIFIED BY 'monitor', writer IDENTIFIED BY 'writer', delegate IDENTIFIED BY 'delegate'

-- Names of common table expressions and aliases do not disable a check, and neither do administrative privileges.
GRANT PROCESS, SUPER ON *.* TO monitor
guest> WITH mysql AS (SELECT 1) SELECT User FROM mysql.user => error 1142
guest> SELECT User FROM mysql.user => error 1142
monitor> WITH access_control AS (SELECT 1) SELECT * FROM access_control.secret => error 1044
monitor> SELECT * FROM access_control.secret => error 1044
monitor> DROP TABLE access_control.secret => error 1142
monitor> SHOW CREATE TABLE access_control.secret => error 1044
monitor> SELECT * FROM rangefill.jobs => error 1044
monitor> GRANT SELECT ON *.* TO monitor => error 1142
monitor> SHOW DATABASES !~> access_control
monitor> SELECT COUNT(*) FROM information_schema.columns WHERE table_name = 'secret' => 0
monitor> SELECT COUNT(*) > 0 FROM information_schema.processlist WHERE user = 'root' => 1
guest> SELECT user FROM information_schema.processlist => guest
guest> SHOW PROCESSLIST !~> root
guest> SHOW GRANTS ~> USAGE
guest> SHOW GRANTS FOR monitor => error 1142
guest> SELECT COUNT(*) FROM information_schema.user_privileges WHERE grantee LIKE '%monitor%' => 0
guest> CALL rangefill.cancel_job(1) => error 1142

-- A write needs SELECT exactly if it reads a column.
GRANT INSERT ON access_control.t TO writer
writer> USE access_control
writer> INSERT INTO t VALUES (3, 30)
writer> INSERT INTO t VALUES (1, 0) ON DUPLICATE KEY UPDATE amount = 0 => error 1142
writer> REPLACE INTO t VALUES (1, 0) => error 1142
writer> INSERT INTO t SELECT id + 10, amount FROM t => error 1142
writer> INSERT INTO t VALUES (9, (SELECT amount FROM secret)) => error 1142
GRANT UPDATE, DELETE ON access_control.t TO writer
writer> INSERT INTO t VALUES (1, 0) ON DUPLICATE KEY UPDATE amount = 0
writer> INSERT INTO t VALUES (1, 0) ON DUPLICATE KEY UPDATE amount = amount + 1 => error 1142
writer> UPDATE t SET amount = 7
writer> UPDATE t SET amount = DEFAULT
writer> UPDATE t SET amount = amount + 1 => error 1142
writer> UPDATE t SET amount = 8 WHERE amount = 5 => error 1142
writer> UPDATE t SET amount = 8 ORDER BY amount LIMIT 1 => error 1142
writer> DELETE FROM t WHERE id = 1 => error 1142
writer> EXPLAIN SELECT * FROM t => error 1142
writer> SET @amount = (SELECT MAX(amount) FROM t) => error 1142
writer> SHOW COLUMNS FROM t WHERE (SELECT MAX(amount) FROM t) = 5 ~> error 1(142|235)
writer> SHOW TABLES WHERE (SELECT MAX(amount) FROM t) = 5 ~> error 1(142|235)
writer> SHOW COLUMNS FROM t ~> ^id,int
writer> SHOW CREATE TABLE t ~> ^t,CREATE
SELECT * FROM t => 1,5 | 2,5 | 3,5

-- Listings and errors omit the tables on which the account has no privilege.
writer> SHOW TABLES => t
writer> SHOW TABLE STATUS !~> secret
writer> SELECT * FROM secre => error 1142
writer> SELECT * FROM information_schema.tables !~> secret
writer> SELECT * FROM information_schema.columns WHERE table_schema = 'access_control' !~> secret
writer> SELECT * FROM information_schema.column_statistics !~> secret
writer> SELECT * FROM information_schema.statistics !~> secret
writer> SELECT * FROM information_schema.key_column_usage !~> secret
writer> SELECT * FROM information_schema.table_constraints !~> secret
writer> SELECT * FROM information_schema.check_constraints !~> secret

-- A statement on several tables needs a write privilege on exactly its targets.
GRANT SELECT ON access_control.* TO writer
writer> UPDATE t JOIN secret ON t.id = secret.id SET t.amount = secret.amount
writer> UPDATE t JOIN secret ON t.id = secret.id SET secret.amount = 1 => error 1142
writer> UPDATE t AS secret JOIN secret AS t ON t.id = secret.id SET t.amount = 1 => error 1142
writer> UPDATE secret AS t SET amount = 1 => error 1142
writer> DELETE secret FROM t JOIN secret ON t.id = secret.id => error 1142
writer> DELETE t FROM secret AS t => error 1142
writer> WITH access_control AS (SELECT 1) DELETE FROM access_control.secret => error 1142
writer> WITH t AS (SELECT * FROM secret) UPDATE t SET amount = 1 ~> error
writer> WITH t AS (SELECT * FROM secret) DELETE FROM t ~> error
SELECT * FROM secret => 1,100

-- REVOKE reaches cached plans and prepared statements, and changes only its own level.
writer> PREPARE lookup FROM 'SELECT amount FROM secret WHERE id = 1'
writer> EXECUTE lookup => 100
writer> SELECT amount FROM secret WHERE id = 1 => 100
REVOKE SELECT ON access_control.* FROM writer
writer> EXECUTE lookup => error 1142
writer> SELECT amount FROM secret WHERE id = 1 => error 1142
writer> DELETE FROM t
REVOKE ALL PRIVILEGES, GRANT OPTION FROM writer
writer> DELETE FROM t => error 1044

-- Roles nest, and follow a renamed account.
CREATE ROLE inner_role, outer_role
CREATE USER original IDENTIFIED BY 'renamed'
GRANT SELECT ON access_control.secret TO inner_role
GRANT inner_role TO outer_role
GRANT outer_role TO original
RENAME USER original TO renamed
RENAME USER renamed TO guest => error 1396
renamed> SELECT amount FROM access_control.secret => 100
DROP ROLE inner_role
renamed> SELECT amount FROM access_control.secret => error 1044

-- Privileges on the current database are not global ones.
GRANT SELECT ON access_control.* TO delegate WITH GRANT OPTION
GRANT DROP ROLE ON *.* TO delegate
delegate> USE access_control
delegate> GRANT SELECT ON *.* TO delegate => error 1142
delegate> GRANT INSERT ON access_control.* TO delegate => error 1142
delegate> GRANT SELECT ON t TO guest
delegate> DROP ROLE guest => error 1142

-- A statement applies to exactly the account that it names.
CREATE USER guest@'192.0.2.1' IDENTIFIED BY 'remote'
guest> ALTER USER guest@'192.0.2.1' IDENTIFIED BY 'known' => error 1142
guest> ALTER USER guest IDENTIFIED BY 'guest'
GRANT SELECT ON *.* TO guest@'192.0.2.2' => error 1396
DROP USER guest@'192.0.2.2' => error 1396
DROP USER IF EXISTS guest@'192.0.2.2'
REVOKE SELECT ON t FROM guest@'192.0.2.2' IGNORE UNKNOWN USER
guest> SELECT COUNT(*) FROM access_control.t => 0
GRANT root TO guest => error 1235
CREATE USER root@localhost => error 1235

-- No clause is ignored.
ALTER USER guest => error 1235
ALTER USER guest WITH MAX_USER_CONNECTIONS 5 => error 1235
ALTER USER guest IDENTIFIED BY 'guest' WITH MAX_USER_CONNECTIONS 5 => error 1235
ALTER USER guest IDENTIFIED WITH mysql_native_password => error 1235
CREATE USER rejected ACCOUNT LOCK => error 1235
CREATE USER rejected PASSWORD EXPIRE INTERVAL 1 DAY => error 1235
CREATE USER rejected FAILED_LOGIN_ATTEMPTS 1 => error 1235
CREATE USER rejected WITH MAX_QUERIES_PER_HOUR 1 => error 1235
CREATE USER rejected DEFAULT ROLE outer_role => error 1235
CREATE USER rejected COMMENT 'text' => error 1235
CREATE USER rejected REQUIRE X509 => error 1235
CREATE USER rejected IDENTIFIED WITH mysql_native_password AS '*00' => error 1235
GRANT outer_role TO guest WITH ADMIN OPTION => error 1235
GRANT SELECT (amount) ON t TO guest => error 1235
