-- The results are those of MySQL 8.4, except for error 1235.
CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(9) COLLATE utf8mb4_bin NOT NULL DEFAULT 'x' COMMENT 'note', plain TEXT, price DECIMAL(5,2) UNSIGNED, doubled INT AS (price * 2), UNIQUE (name))
INSERT INTO t (name, price) VALUES ('a', 1.5), ('b', NULL)
BEGIN
INSERT INTO t (name) VALUES ('c')
CREATE TABLE whole AS SELECT * FROM t
SELECT ROW_COUNT() => 3
ROLLBACK
b> SELECT * FROM whole ORDER BY id => 1,a,NULL,1.50,3 | 2,b,NULL,NULL,NULL | 3,c,NULL,NULL,NULL
SHOW FULL COLUMNS FROM whole => id,int,NULL,NO,,0,,select,insert,update,references, | name,varchar(9),utf8mb4_bin,NO,,x,,select,insert,update,references,note | plain,text,utf8mb4_0900_ai_ci,YES,,NULL,,select,insert,update,references, | price,decimal(5,2) unsigned,NULL,YES,,NULL,,select,insert,update,references, | doubled,int,NULL,YES,,NULL,,select,insert,update,references,
SET autocommit = 0
CREATE TABLE IF NOT EXISTS table_copy.joined CHARSET = latin1 COMMENT 'as select' SELECT t.plain, u.name AS other FROM t LEFT JOIN t u ON u.id = t.id + 1
b> SELECT * FROM joined ORDER BY other => NULL,NULL | NULL,b | NULL,c
SET autocommit = 1
SHOW FULL COLUMNS FROM joined => plain,text,utf8mb4_0900_ai_ci,YES,,NULL,,select,insert,update,references, | other,varchar(9),utf8mb4_bin,YES,,x,,select,insert,update,references,note
CREATE TABLE IF NOT EXISTS whole SELECT * FROM t
SELECT COUNT(*) FROM whole => 3
CREATE TABLE whole SELECT * FROM t => error 1050
CREATE TABLE failed SELECT * FROM t WHERE id = (SELECT id FROM t) => error 1242
CREATE TABLE failed SELECT id, id FROM t => error 1060
SHOW TABLES => joined | t | whole
CREATE TABLE failed SELECT id + 1 FROM t => error 1235
CREATE TABLE failed (PRIMARY KEY (id)) SELECT id FROM t => error 1235
CREATE TABLE parenthesized AS (SELECT id FROM t WHERE id = 1)
SELECT * FROM parenthesized => 1
-- A column of a union may be wider than that of its first table.
CREATE TABLE coarse (price DECIMAL(5,0))
CREATE TABLE failed AS (SELECT price FROM coarse UNION SELECT price FROM t) => error 1235
CREATE TABLE failed SELECT * FROM (SELECT price FROM t) coarse => error 1235
CREATE TABLE aliased SELECT price FROM t coarse WHERE id = 1 AND NOT EXISTS (SELECT 1 FROM coarse)
SELECT * FROM aliased => 1.50
-- A column without a default has none in the copy, also if that is nullable.
CREATE TABLE required (id INT PRIMARY KEY, dropped INT DEFAULT 3, optional INT, mandatory INT NOT NULL, state ENUM('a') NOT NULL)
ALTER TABLE required ALTER dropped DROP DEFAULT
CREATE TABLE required_copy SELECT r.dropped AS renamed, r.optional, r.mandatory, r.state FROM required LEFT JOIN required r USING (id)
INSERT INTO required_copy (mandatory) VALUES (1) => error 1364
INSERT INTO required_copy (renamed) VALUES (1) => error 1364
INSERT INTO required_copy (renamed, mandatory) VALUES (NULL, 1)
SELECT * FROM required_copy => NULL,NULL,1,NULL
-- The copy has the definition under which it reads the rows.
CREATE TABLE ledger (debit INT, credit INT)
INSERT INTO ledger VALUES (1, 2)
LOCK TABLES ledger WRITE
b> CREATE TABLE archive SELECT * FROM ledger &
ALTER TABLE ledger MODIFY debit INT AFTER credit
UNLOCK TABLES
b> WAIT
SELECT debit, credit FROM archive => 1,2
SHOW TABLES !~> _rangefill_copy
