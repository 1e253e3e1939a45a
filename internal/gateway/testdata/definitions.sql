CREATE TABLE every_type (a TINYINT, b BIGINT UNSIGNED, c BOOLEAN, d FLOAT, e DOUBLE, f DECIMAL(30,2), g DATE, h DATETIME(6), i TIMESTAMP NULL, j CHAR(3), k TEXT, l BINARY(2), m BLOB, n ENUM('z','a'), o JSON, p TIME(6), q YEAR, r SET('x','y'), PRIMARY KEY (a, b DESC), KEY (c, d, e, f, g, h, i, j, k, l, m, n, p, q, r)) ENGINE=InnoDB COMMENT='it''s'
INSERT INTO every_type VALUES (-128, 18446744073709551615, TRUE, 1.5, -2.25, -1234567890123456789012345678.9, '1000-01-01', '9999-12-31 23:59:59.999999', '2020-01-02 03:04:05', 'ü', '', 'ab', 'c', 'a', '{"k": [1]}', '-838:59:59', 2155, 'x,y')
INSERT INTO every_type (a, b) VALUES (-128, 0)
SELECT * FROM every_type => -128,18446744073709551615,1,1.5,-2.25,-1234567890123456789012345678.90,1000-01-01,9999-12-31 23:59:59.999999,2020-01-02 03:04:05,ü,,ab,c,a,{"k": [1]},-838:59:59.000000,2155,x,y | -128,0,NULL,NULL,NULL,NULL,NULL,NULL,NULL,NULL,NULL,NULL,NULL,NULL,NULL,NULL,NULL,NULL
SELECT b, c, d, e, f, g, h, i, j, k, l, m, n, p, q, r FROM every_type FORCE INDEX (c) WHERE c = 1 => 18446744073709551615,1,1.5,-2.25,-1234567890123456789012345678.90,1000-01-01,9999-12-31 23:59:59.999999,2020-01-02 03:04:05,ü,,ab,c,a,-838:59:59.000000,2155,x,y
SHOW CREATE TABLE every_type ~> PRIMARY KEY \(`a`,`b` DESC\).*COMMENT='it''s'
INSERT INTO every_type (a, b) VALUES (128, 0) => error 1264
INSERT INTO every_type (a, b, j) VALUES (0, 0, 'long') => error 1406
INSERT INTO every_type (a, b, k) VALUES (0, 0, REPEAT('x', 40000)) => error 1071

-- Keys are ordered and compared under the collation, which a table inherits from its database.
CREATE DATABASE collated COLLATE utf8mb4_0900_ai_ci
CREATE TABLE collated.t (name VARCHAR(9) PRIMARY KEY, exact VARCHAR(9) COLLATE utf8mb4_bin, KEY (exact))
INSERT INTO collated.t VALUES ('b', 'b'), ('Z', 'Z'), ('ä', 'ä'), ('Ab', 'Ab'), ('', '')
INSERT INTO collated.t VALUES ('B', '') => error 1062
SELECT name FROM collated.t =>  | ä | Ab | b | Z
SELECT name FROM collated.t FORCE INDEX (exact) =>  | Ab | Z | b | ä
SELECT name FROM collated.t WHERE name LIKE 'a%' => ä | Ab
SELECT name FROM collated.t WHERE name IN ('z', 'A', 'a') => ä | Z
-- Trailing spaces count only under a NO PAD collation.
INSERT INTO collated.t VALUES ('b ', 'b  ')
SELECT name FROM collated.t WHERE name = 'b' => b
SELECT CONCAT(exact, '.') FROM collated.t WHERE exact = 'b ' => b. | b  .
SELECT COUNT(*) FROM collated.t x JOIN collated.t y ON y.exact = x.exact WHERE x.name = 'b' => 2
CREATE UNIQUE INDEX duplicated ON collated.t (exact) => error 1062
DROP DATABASE collated
b> SELECT * FROM collated.t ~> error 1(146|049)
DROP DATABASE collated => error 1008

CREATE TABLE counters (id INT AUTO_INCREMENT PRIMARY KEY, label VARCHAR(9) NOT NULL DEFAULT 'it''s', doubled INT DEFAULT (2 * (1 + 2)), changed_at TIMESTAMP(6) DEFAULT CURRENT_TIMESTAMP(6) ON UPDATE CURRENT_TIMESTAMP(6), CHECK (doubled > 0)) AUTO_INCREMENT=5
INSERT INTO counters () VALUES (), ()
SELECT LAST_INSERT_ID() => 5
INSERT INTO counters (id) VALUES (100), (NULL)
SELECT id, label, doubled, changed_at IS NULL FROM counters => 5,it's,6,0 | 6,it's,6,0 | 100,it's,6,0 | 101,it's,6,0
-- Another gateway takes a value from this gateway's block.
b> INSERT INTO counters (id) VALUES (102)
INSERT INTO counters () VALUES ()
SELECT COUNT(*) FROM counters => 6
UPDATE counters SET doubled = 0 => error 3819
CREATE TABLE copied LIKE counters
INSERT INTO copied (label) SELECT label FROM counters
INSERT INTO copied (label) SELECT label FROM copied
SELECT MIN(id), MAX(id) FROM copied => 1,12
TRUNCATE TABLE copied
b> SELECT MAX(id) FROM copied => NULL
RENAME TABLE copied TO interim
ALTER TABLE interim RENAME TO moved
b> INSERT INTO moved () VALUES ()
SELECT id FROM moved => 1
CREATE TABLE moved (id INT) => error 1050
DROP TABLE moved, missing => error 1051
DROP TABLE IF EXISTS moved, missing
b> SELECT * FROM moved => error 1146
CREATE TABLE invalid (id INT AUTO_INCREMENT) => error 1075

CREATE TABLE keyless (v INT, email VARCHAR(30))
INSERT INTO keyless VALUES (1, 'A@x'), (1, 'A@x'), (2, 'b@X')
CREATE INDEX by_email ON keyless ((LOWER(email)), v DESC)
UPDATE keyless SET v = v + 10 WHERE v = 1 LIMIT 1
DELETE FROM keyless WHERE v = 2
SELECT * FROM keyless WHERE LOWER(email) = 'a@x' => 11,A@x | 1,A@x
EXPLAIN PLAN SELECT * FROM keyless k WHERE lower(k.EMAIL) = 'a@x' ~> by_email
SHOW CREATE TABLE keyless ~> `email` varchar\(30\),\s+KEY `by_email` \(\(LOWER\(email\)\),`v` DESC\)
SHOW COLUMNS FROM keyless !~> hidden|row_id
SELECT column_name FROM information_schema.columns WHERE table_schema = DATABASE() AND table_name = 'keyless' ORDER BY ordinal_position => v | email
SELECT DISTINCT index_name FROM information_schema.statistics WHERE table_name = 'every_type' ORDER BY 1 ~> c.*PRIMARY|PRIMARY.*c
SELECT COUNT(*) FROM information_schema.routines => 0
SHOW PROCEDURE STATUS =>
