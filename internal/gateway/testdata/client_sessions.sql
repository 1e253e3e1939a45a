-- The expected results are those of MySQL 8.4.
CREATE TABLE t (id INT PRIMARY KEY)
-- Each change of autocommit from 0 to 1 commits.
BEGIN
INSERT INTO t VALUES (1)
SET autocommit = 0, autocommit = 1
ROLLBACK
SET autocommit = 0
INSERT INTO t VALUES (2)
SET autocommit = 1, autocommit = 0
INSERT INTO t VALUES (3)
SET autocommit = 1, autocommit = 7 => error 1231
SET autocommit = 0
ROLLBACK
SET autocommit = 1
SELECT id FROM t ORDER BY id => 1 | 2

SET transaction_isolation = 1
SELECT @@transaction_isolation => READ-COMMITTED
SET transaction_isolation = 3
SELECT @@transaction_isolation => SERIALIZABLE
SET transaction_isolation = 2
SELECT @@transaction_isolation => REPEATABLE-READ
SET transaction_isolation = 4 => error 1231

START TRANSACTION READ ONLY, WITH CONSISTENT SNAPSHOT
b> INSERT INTO t VALUES (4)
SELECT COUNT(*) FROM t => 2
INSERT INTO t VALUES (5) => error 1792
SET SESSION TRANSACTION READ ONLY
START TRANSACTION WITH CONSISTENT SNAPSHOT, READ WRITE
b> INSERT INTO t VALUES (5)
INSERT INTO t VALUES (6)
SELECT COUNT(*) FROM t => 4
COMMIT
SET SESSION TRANSACTION READ WRITE
START TRANSACTION READ ONLY, READ WRITE => error 1064
START TRANSACTION READ ONLY, => error 1064

SELECT LAST_INSERT_ID(18446744073709551615) => 18446744073709551615
SELECT LAST_INSERT_ID(), @@identity, @@last_insert_id => 18446744073709551615,18446744073709551615,18446744073709551615
SET @id = LAST_INSERT_ID(18446744073709551613)
SELECT @id, LAST_INSERT_ID() => 18446744073709551613,18446744073709551613
SET @@identity = 18446744073709551614
SELECT LAST_INSERT_ID() => 18446744073709551614
SELECT LAST_INSERT_ID(DATE '2020-01-02'), LAST_INSERT_ID(2.5), LAST_INSERT_ID(-1) => 20200102,3,18446744073709551615
SELECT LAST_INSERT_ID(0x10), LAST_INSERT_ID(b'10000'), LAST_INSERT_ID(_binary'16'), LAST_INSERT_ID(0xFFFFFFFFFFFFFFFF) => 16,16,16,18446744073709551615
SELECT LAST_INSERT_ID(5) - 6 => error 1690
SELECT LAST_INSERT_ID(5)
SELECT LAST_INSERT_ID() - 6 => error 1690

CREATE TABLE members (kind ENUM('a\\b', 'c''d'), tags SET('a\\b'), changed TIMESTAMP DEFAULT (NOW()) ON UPDATE CURRENT_TIMESTAMP)
SHOW COLUMNS FROM members => kind,enum('a\\b','c''d'),YES,,NULL, | tags,set('a\\b'),YES,,NULL, | changed,timestamp,YES,,now(),DEFAULT_GENERATED on update CURRENT_TIMESTAMP
SELECT column_type FROM information_schema.columns WHERE table_schema = DATABASE() AND table_name = 'members' ORDER BY ordinal_position => enum('a\\b','c''d') | set('a\\b') | timestamp

CREATE TABLE rates (price FLOAT(9,2), built YEAR, flags BIT(8))
INSERT INTO rates VALUES (19.99, 2000.7e0, 2.7e0), (-731271.51, 2000.7, 255.7e0)
SELECT built, flags + 0 FROM rates WHERE price = '19.99' AND price = 19.99e0 => 2000,2
SELECT built, flags + 0 FROM rates WHERE price = -731271.51 => 2001,255
INSERT INTO rates (built) VALUES (2155.5e0) => error 1264
INSERT INTO rates (built) VALUES (-0.7e0) => error 1264
SELECT COUNT(*) FROM (SELECT MAX(price) AS highest FROM rates HAVING highest = '19.99') selected => 0
SELECT COUNT(*) FROM (SELECT MAX(price) AS highest FROM rates) selected WHERE highest = 19.99e0 => 0
SELECT COUNT(*) FROM (SELECT price FROM rates GROUP BY price HAVING price = '19.99') selected => 1
SELECT COUNT(b.price) FROM rates a LEFT JOIN rates b ON b.price = '19.99' => 0
SELECT COUNT(b.price) FROM rates a LEFT JOIN rates b ON b.price >= 19.99e0 => 0
SELECT COUNT(b.price) FROM rates a LEFT JOIN rates b ON b.price = 19.99e0 => 2
SELECT COUNT(b.price) FROM rates a LEFT JOIN rates b ON b.price = '19.99' WHERE b.built > 0 => 2
SELECT COUNT(b.price) FROM rates a JOIN rates b ON b.price = '19.99' => 2
UPDATE rates a JOIN rates b ON a.price = '19.99' AND b.built = 2001 SET a.flags = 9
SELECT flags + 0 FROM rates WHERE built = 2000 => 9

CREATE TABLE parents (a INT, b INT, c INT, PRIMARY KEY (a, b), UNIQUE by_c_b (c, b), UNIQUE by_b_a (b, a), UNIQUE by_a_b (a, b), UNIQUE by_c (c))
CREATE TABLE children (a INT, b INT, FOREIGN KEY (a, b) REFERENCES parents (a, b), FOREIGN KEY (a, b) REFERENCES parents (B, a), FOREIGN KEY (a) REFERENCES parents (c))
SELECT unique_constraint_name FROM information_schema.referential_constraints WHERE constraint_schema = DATABASE() ORDER BY constraint_name => PRIMARY | by_b_a | by_c

SELECT LAST_INSERT_ID(0x10), LAST_INSERT_ID(b'10001'), LAST_INSERT_ID(NULL), LAST_INSERT_ID() => 16,17,NULL,0
INSERT INTO rates (built) VALUES (2155.5e0) => error 1264
SELECT COUNT(*) FROM (SELECT MAX(price) AS highest FROM rates GROUP BY built) q WHERE highest = '19.99' => 0
SELECT COUNT(b.price) FROM rates a LEFT JOIN rates b ON b.price = '19.99' => 0
SELECT COUNT(b.price) FROM rates a LEFT JOIN rates b ON b.price = 19.99e0 => 2
SELECT COUNT(b.price) FROM rates a JOIN rates b ON b.price = '19.99' => 2
