-- The results are those of MySQL 8.4, except for error 1235 and the text of a definition.
CREATE TABLE t (id INT PRIMARY KEY, n INT, name VARCHAR(20), KEY by_n (n))
CREATE TABLE u (id INT PRIMARY KEY, price DECIMAL(6,2))
INSERT INTO t VALUES (1, 10, 'a'), (2, 20, 'b'), (3, 20, NULL)
INSERT INTO u VALUES (1, 1.50), (3, 2.25)
CREATE VIEW plain AS SELECT * FROM t WHERE n > 10
b> SELECT * FROM plain ORDER BY id => 2,20,b | 3,20,NULL
SELECT views.plain.id, p.name FROM plain JOIN plain p USING (id) ORDER BY 1 => 2,b | 3,NULL
EXPLAIN SELECT name FROM plain WHERE id = 2 ~> PRIMARY
CREATE VIEW totals (n, total) AS SELECT n, SUM(price) FROM t JOIN u USING (id) GROUP BY n
SELECT n FROM totals WHERE total = (SELECT MAX(total) FROM totals) => 20
CREATE VIEW nested AS (SELECT p.*, total / 3, 2 * 3, EXISTS (SELECT * FROM u) FROM plain p NATURAL JOIN totals)
SELECT id, `total / 3`, `2 * 3`, `EXISTS (SELECT * FROM u)` FROM nested ORDER BY id => 2,0.750000,6,1 | 3,0.750000,6,1
CREATE VIEW combined AS WITH c AS (SELECT * FROM u) SELECT id, COUNT(*) OVER () AS row_count FROM c UNION ALL SELECT * FROM (SELECT 7, 8) d ORDER BY id DESC LIMIT 2
SELECT * FROM combined => 7,8 | 3,2
CREATE VIEW ordered AS SELECT id FROM t /* comment */ ORDER BY id DESC
SELECT * FROM ordered => 3 | 2 | 1
CREATE VIEW thirds AS SELECT n / 3 AS q FROM t
CREATE ALGORITHM = TEMPTABLE VIEW stored_thirds AS SELECT n / 3 AS q FROM t
SELECT (SELECT MIN(q * 3) FROM thirds), (SELECT MIN(q * 3) FROM stored_thirds) => 10.0000,9.9999
-- A view sees no name of its statement.
WITH t AS (SELECT 9 AS id, 99 AS n, '' AS name) SELECT COUNT(*) FROM plain => 2
INSERT INTO u SELECT id + 10, n FROM plain
DELETE u FROM u JOIN plain ON u.id = plain.id + 10
SELECT ROW_COUNT() => 2
-- It sees no later column either.
CREATE VIEW joined AS SELECT * FROM t NATURAL JOIN u
CREATE VIEW correlated AS SELECT id FROM t WHERE EXISTS (SELECT 1 FROM u WHERE name = 'a')
ALTER TABLE u ADD COLUMN name VARCHAR(20) DEFAULT 'other' FIRST
SELECT * FROM joined ORDER BY id => 1,10,a,1.50 | 3,20,NULL,2.25
SELECT * FROM correlated => 1
-- Its meaning does not depend on the reader's settings.
SET sql_mode = 'ANSI_QUOTES'
CREATE VIEW quoted AS SELECT "id", 'a' = 'A' AS is_equal FROM "t" WHERE id = 1
SET sql_mode = DEFAULT
b> SET NAMES utf8mb4 COLLATE utf8mb4_bin
b> SELECT *, 'a' = 'A' FROM quoted => 1,1,0
DROP VIEW combined, ordered, thirds, stored_thirds, joined, correlated, quoted CASCADE
-- A replacement applies at once on every gateway, also to a prepared statement.
b> PREPARE counting FROM 'SELECT COUNT(*) FROM plain'
b> EXECUTE counting => 2
CREATE OR REPLACE VIEW plain AS SELECT * FROM t
b> EXECUTE counting => 3
ALTER SQL SECURITY INVOKER VIEW plain AS SELECT t.* FROM t WHERE id = 1
b> EXECUTE counting => 1
SHOW CREATE VIEW plain ~> ^plain,CREATE ALGORITHM=UNDEFINED DEFINER=`root`@`%` SQL SECURITY INVOKER VIEW `plain` AS select `t`.`id`, `t`.`n`, `t`.`name` from `t` where `t`.`id` = 1,utf8mb4,
SHOW CREATE TABLE totals ~> VIEW `totals` \(`n`,`total`\) AS
SHOW FULL TABLES => nested,VIEW | plain,VIEW | t,BASE TABLE | totals,VIEW | u,BASE TABLE
SHOW FULL TABLES WHERE Table_type = 'BASE TABLE' => t,BASE TABLE | u,BASE TABLE
SHOW TABLE STATUS LIKE 'plain' ~> ^plain,NULL,NULL,.*,VIEW
SHOW COLUMNS FROM plain => id,int,NO,,NULL, | n,int,YES,,NULL, | name,varchar(20),YES,,NULL,
SHOW INDEX FROM plain =>
SELECT table_name, table_type, engine, table_rows, table_comment FROM information_schema.tables WHERE table_schema = 'views' AND table_name = 'plain' => plain,VIEW,NULL,NULL,VIEW
SELECT table_name, check_option, security_type FROM information_schema.views WHERE table_schema = 'views' ORDER BY 1 => nested,NONE,DEFINER | plain,NONE,INVOKER | totals,NONE,DEFINER
CREATE VIEW listing AS SELECT table_name, column_name, ordinal_position, data_type FROM information_schema.columns WHERE table_schema = 'views'
SELECT column_name, data_type FROM listing WHERE table_name = 'totals' ORDER BY ordinal_position => n,int | total,decimal
-- Tables and views share their names.
CREATE VIEW t AS SELECT 1 => error 1050
CREATE VIEW plain AS SELECT 1 => error 1050
CREATE TABLE plain (id INT) => error 1050
CREATE TABLE IF NOT EXISTS plain (id INT)
RENAME TABLE u TO plain => error 1050
CREATE OR REPLACE VIEW t AS SELECT 1 => error 1347
ALTER VIEW missing AS SELECT 1 => error 1146
DROP VIEW t => error 1347
DROP TABLE plain => error 1051
DROP VIEW plain, missing => error 1051
DROP VIEW IF EXISTS listing, missing
SHOW CREATE VIEW t => error 1347
CREATE INDEX by_name ON plain (name) => error 1347
CREATE VIEW invalid AS SELECT * FROM missing => error 1146
CREATE VIEW invalid AS SELECT missing FROM t => error 1054
CREATE VIEW invalid AS SELECT * FROM t, u => error 1060
CREATE VIEW invalid (a) AS SELECT 1, 2 => error 1353
CREATE VIEW invalid AS SELECT @a => error 1351
CREATE VIEW invalid AS SELECT FROM t => error 1064
CREATE VIEW invalid => error 1064
CREATE OR REPLACE VIEW plain AS SELECT * FROM nested ~> ^error (1146|1462)
CREATE VIEW invalid AS SELECT * FROM t WITH CHECK OPTION => error 1235
CREATE VIEW invalid AS SELECT * FROM t FOR UPDATE => error 1235
UPDATE plain SET n = 0 => error 1235
INSERT INTO plain VALUES (4, 4, '') => error 1235
DELETE FROM plain => error 1235
SELECT * FROM plain FOR UPDATE => error 1235
-- A dump first creates each view with constants, whose types the views that read it must tolerate.
CREATE VIEW restored AS SELECT 1 AS at, NULL AS document
CREATE VIEW reader AS SELECT *, document->>'$.a' AS a FROM restored WHERE at < CURDATE() UNION ALL SELECT NOW(), NULL, 'b'
CREATE VIEW outer_reader AS SELECT a FROM reader
CREATE VIEW invalid AS SELECT missing FROM restored => error 1054
CREATE OR REPLACE VIEW restored AS SELECT TIMESTAMP '2020-01-01 00:00:00' AS at, JSON_OBJECT('a', 'c') AS document
SELECT * FROM outer_reader ORDER BY a => b | c
-- Locking a view locks its tables.
LOCK TABLES totals READ
SELECT COUNT(*) FROM totals => 2
b> UPDATE u SET name = 'a' &
UNLOCK TABLES
b> WAIT
-- Privileges.
CREATE USER view_reader IDENTIFIED BY 'view_reader'
CREATE USER view_author IDENTIFIED BY 'view_author'
GRANT SELECT ON views.totals TO view_reader
GRANT SELECT ON views.plain TO view_reader
view_reader> SELECT COUNT(*) FROM views.totals => 2
view_reader> SELECT COUNT(*) FROM views.totals, views.t => error 1142
view_reader> SELECT * FROM views.plain => error 1356
view_reader> SELECT * FROM views.nested => error 1142
view_reader> SHOW CREATE VIEW views.totals => error 1142
view_reader> EXPLAIN SELECT * FROM views.totals => error 1345
view_reader> SELECT table_name, view_definition FROM information_schema.views WHERE table_schema = 'views' ORDER BY 1 => plain, | totals,
CREATE VIEW salted AS SELECT MD5('salt') AS hash
GRANT SELECT ON views.salted TO view_reader
view_reader> EXPLAIN SELECT * FROM views.salted => error 1345
GRANT SHOW VIEW ON views.salted TO view_reader
view_reader> EXPLAIN SELECT * FROM views.salted
CREATE TABLE keyed (id INT PRIMARY KEY, secret INT)
CREATE VIEW grouped AS SELECT secret AS n FROM keyed GROUP BY id
GRANT SELECT ON views.grouped TO view_reader
DROP TABLE keyed
CREATE TABLE keyed (id INT, secret INT)
SELECT * FROM grouped ~> ^error 1055 .*secret
view_reader> SELECT * FROM views.grouped => error 1356
CREATE SQL SECURITY INVOKER VIEW invoker AS SELECT CURRENT_USER() AS account
CREATE VIEW above_invoker AS SELECT account FROM invoker
GRANT SELECT ON views.invoker TO view_reader
GRANT SELECT ON views.above_invoker TO view_reader
view_reader> SELECT * FROM views.invoker, views.above_invoker => view_reader@%,root@%
view_reader> CREATE VIEW views.own AS SELECT 1 => error 1142
view_reader> DROP VIEW views.totals => error 1142
GRANT CREATE VIEW ON views.* TO view_author
view_author> CREATE VIEW views.own AS SELECT id FROM views.t => error 1142
GRANT SELECT ON views.t TO view_author
view_author> CREATE DEFINER = root VIEW views.own AS SELECT id FROM views.t => error 1227
view_author> CREATE OR REPLACE VIEW views.totals AS SELECT 1 => error 1142
view_author> CREATE VIEW views.own AS SELECT id FROM views.t
SELECT COUNT(*) FROM own => 3
REVOKE SELECT ON views.t FROM view_author
SELECT COUNT(*) FROM own => error 1356
DROP USER view_author
SELECT COUNT(*) FROM own => error 1449
-- A view outlives its table.
DROP TABLE u
SELECT * FROM totals => error 1356
SHOW COLUMNS FROM totals => error 1356
SHOW CREATE VIEW totals ~> ^totals,CREATE
SELECT COUNT(*) FROM information_schema.columns WHERE table_schema = 'views' AND table_name IN ('t', 'totals') => 3
CREATE TABLE u (id INT, price INT)
SELECT COUNT(*) FROM totals => 0
DROP DATABASE views
CREATE DATABASE views
SHOW TABLES FROM views =>
