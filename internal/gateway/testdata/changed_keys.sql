-- The results are those of MySQL 8.4, except for errors 1235 and 1832.
-- A new AUTO_INCREMENT key replaces the hidden row id.
CREATE TABLE visits (page INT)
INSERT INTO visits VALUES (10), (20)
ALTER TABLE visits ADD id BIGINT UNSIGNED AUTO_INCREMENT PRIMARY KEY
INSERT INTO visits (page) VALUES (30)
b> SELECT page, id FROM visits => 10,1 | 20,2 | 30,3
CREATE TABLE invoices (total INT)
INSERT INTO invoices VALUES (10), (20)
ALTER TABLE invoices ADD id TINYINT UNSIGNED AUTO_INCREMENT PRIMARY KEY, AUTO_INCREMENT = 255 => error 1235
ALTER TABLE invoices ADD id BIGINT UNSIGNED AUTO_INCREMENT PRIMARY KEY, AUTO_INCREMENT = 18446744073709551615 => error 1235
ALTER TABLE invoices ADD id BIGINT UNSIGNED AUTO_INCREMENT PRIMARY KEY, AUTO_INCREMENT = 70, ADD KEY by_total (total)
INSERT INTO invoices (total) VALUES (30)
SELECT id FROM invoices FORCE INDEX (by_total) ORDER BY total => 70 | 71 | 72

-- A key takes the first column that succeeds its own, or is new and has its name.
CREATE TABLE stock (shop INT, code INT, slug VARCHAR(9), note VARCHAR(9), PRIMARY KEY (shop, code), UNIQUE KEY by_slug (slug), KEY by_note (note(3)))
INSERT INTO stock VALUES (1, 1, 'a', 'a')
ALTER TABLE stock DROP slug, ADD slug VARCHAR(10) => error 1235
ALTER TABLE stock DROP code, ADD code INT NOT NULL DEFAULT 7, DROP slug, ADD slug VARCHAR(9), DROP note, ADD note TEXT
SHOW CREATE TABLE stock ~> PRIMARY KEY \(`shop`,`code`\),\s+UNIQUE KEY `by_slug` \(`slug`\),\s+KEY `by_note` \(`note`\(3\)\)
ALTER TABLE stock RENAME COLUMN slug TO label, ADD slug VARCHAR(9)
SHOW CREATE TABLE stock ~> `by_slug` \(`label`\)
ALTER TABLE stock DROP label, RENAME COLUMN slug TO label
SHOW CREATE TABLE stock !~> by_slug
REPLACE INTO stock (shop, code) VALUES (1, 8)
SELECT code FROM stock => 7 | 8

-- A prefix of the whole length is none.
CREATE TABLE tags (a CHAR(4), b VARBINARY(9), c TINYBLOB, d TEXT, PRIMARY KEY (a(4)), UNIQUE KEY (b(4)), KEY (c(255)), KEY (d(100)))
ALTER TABLE tags MODIFY d TINYTEXT => error 1071
ALTER TABLE tags MODIFY b VARBINARY(4), MODIFY d VARCHAR(100)
ALTER TABLE tags MODIFY a CHAR(9), MODIFY b VARBINARY(9), MODIFY c BLOB
SHOW CREATE TABLE tags ~> PRIMARY KEY \(`a`\),\s+UNIQUE KEY `b` \(`b`\),\s+KEY `c` \(`c`\(255\)\),\s+KEY `d` \(`d`\)
ALTER TABLE tags RENAME INDEX b TO c, RENAME INDEX c TO b
SHOW CREATE TABLE tags ~> UNIQUE KEY `c` \(`b`\)
ALTER TABLE tags RENAME INDEX b TO x, RENAME INDEX x TO y => error 1176

-- The columns of a foreign key keep their comparison.
CREATE TABLE tree (code VARCHAR(9) PRIMARY KEY, parent_code VARCHAR(9), FOREIGN KEY (parent_code) REFERENCES tree (code))
ALTER TABLE tree CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_bin => error 1832
ALTER TABLE tree MODIFY code VARCHAR(20), MODIFY parent_code VARCHAR(20)
SET foreign_key_checks = 0
ALTER TABLE tree CONVERT TO CHARACTER SET utf8mb3 COLLATE utf8mb3_general_ci
SET foreign_key_checks = 1
ALTER TABLE tree CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_general_ci

-- Tables that reference each other are dropped together.
CREATE TABLE left_side (id INT PRIMARY KEY, other INT)
CREATE TABLE right_side (id INT PRIMARY KEY, other INT, CONSTRAINT taken_ibfk_1 FOREIGN KEY (other) REFERENCES left_side (id))
ALTER TABLE left_side ADD FOREIGN KEY (other) REFERENCES right_side (id), ADD CONSTRAINT other_ibfk_1 FOREIGN KEY (id) REFERENCES left_side (id)
RENAME TABLE left_side TO taken => error 1826
RENAME TABLE left_side TO other => error 1826
DROP TABLE left_side => error 3730
DROP TABLE left_side, right_side

-- Generated names follow their table.
CREATE TABLE checked (a INT, CHECK (a > 0), CONSTRAINT below CHECK (a < 9), CONSTRAINT clash_chk_1 CHECK (a < 8))
CREATE TABLE similar LIKE checked
SHOW CREATE TABLE similar ~> `similar_chk_1` CHECK \(+`?a`? < 9.*`similar_chk_2` CHECK \(+`?a`? > 0
RENAME TABLE checked TO spare, similar TO checked
RENAME TABLE spare TO clash => error 3822
RENAME TABLE checked TO other, spare TO clash => error 3822
ALTER TABLE spare RENAME TO clash => error 3822
SHOW CREATE TABLE spare ~> `spare_chk_1` CHECK \(+`?a`? > 0.*`below` CHECK \(+`?a`? < 9.*`clash_chk_1` CHECK \(+`?a`? < 8
ALTER TABLE spare ADD CONSTRAINT clash_chk_1 CHECK (a < 7) => error 3822
ALTER TABLE spare ADD b INT
ALTER TABLE spare DROP CHECK spare_chk_1, DROP CHECK clash_chk_1, DROP CHECK below
ALTER TABLE checked DROP CHECK checked_chk_3

-- DROP DEFAULT leaves a nullable column without a default.
CREATE TABLE parcels (id INT PRIMARY KEY, weight INT DEFAULT 3)
ALTER TABLE parcels ALTER weight DROP DEFAULT
ALTER TABLE parcels RENAME COLUMN weight TO mass
INSERT INTO parcels (id) VALUES (1) => error 1364
INSERT IGNORE INTO parcels (id) VALUES (1)
UPDATE parcels SET mass = DEFAULT => error 1364
CREATE TABLE similar LIKE parcels
INSERT INTO similar (id) VALUES (1) => error 1364
ALTER TABLE parcels ALTER mass SET DEFAULT NULL
INSERT INTO parcels (id) VALUES (2)
SELECT * FROM parcels => 1,NULL | 2,NULL

-- A virtual column is validated when its input changes.
CREATE TABLE scaled (a DECIMAL(4,1), b TINYINT AS (a * 10))
INSERT INTO scaled (a) VALUES (12.6)
ALTER TABLE scaled MODIFY a INT => error 1264
ALTER TABLE scaled MODIFY b TINYINT AS (a * 100) => error 1264
SELECT * FROM scaled => 12.6,126
ALTER TABLE scaled ADD large INT DEFAULT 99
ALTER TABLE scaled DROP a, RENAME COLUMN large TO a, MODIFY b TINYINT AS (a * 10) => error 1264
CREATE TABLE widened (state ENUM('a'), amount INT, label CHAR(1) AS (state), twice INT AS (amount * 2), quadruple INT AS (twice * 2))
ALTER TABLE widened MODIFY state ENUM('a', 'b'), MODIFY amount BIGINT, MODIFY twice BIGINT AS (amount * 2), ALGORITHM=INSTANT

-- MySQL rounds only if it copies the table.
CREATE TABLE rounded (a DOUBLE, b DOUBLE, c INT)
INSERT INTO rounded VALUES (1.26, 1.14, 1), (1.26, -0.2, 1)
ALTER TABLE rounded MODIFY a DOUBLE(4,1) => error 1235
ALTER TABLE rounded MODIFY b DOUBLE(4,2)
ALTER TABLE rounded MODIFY a DOUBLE(4,1), MODIFY c CHAR(1)
SELECT a + 0e0 FROM rounded => 1.3 | 1.3

-- Other conversions than those of INSERT.
CREATE TABLE converted (a FLOAT, b DOUBLE, c DOUBLE(4,2), d DECIMAL(4,2), e FLOAT(4,2), f FLOAT(4,2), g YEAR)
INSERT INTO converted VALUES (-0.25, -0.5, -0.25, -0.25, 2.75, 2.5, 2024)
ALTER TABLE converted MODIFY a INT UNSIGNED, MODIFY b BIGINT UNSIGNED, MODIFY c INT UNSIGNED, MODIFY d TINYINT UNSIGNED, MODIFY e INT UNSIGNED, MODIFY f TEXT, MODIFY g SET('2024')
SELECT * FROM converted => 0,0,0,0,3,2.50,2024
