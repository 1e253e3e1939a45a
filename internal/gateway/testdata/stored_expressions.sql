-- A stored expression keeps its parentheses.
CREATE TABLE nodes (id INT PRIMARY KEY, kind VARCHAR(9), parent_id INT, priority INT DEFAULT (10 + (parent_id IS NULL)), CHECK ((kind = 'root') = (nodes.parent_id IS NULL)), CHECK (ISNULL(kind) <> (id IS NOT NULL)))
INSERT INTO nodes (id, kind, parent_id) VALUES (1, 'root', NULL), (2, 'leaf', 1)
INSERT INTO nodes (id, kind, parent_id) VALUES (3, 'leaf', NULL) => error 3819
SELECT priority FROM nodes => 11 | 10
CREATE TABLE invalid (a INT, CHECK (other.a > 0)) => error 1054

-- A temporal literal keeps its type in every statement that defines a key.
CREATE TABLE users (id INT PRIMARY KEY, deleted_at DATETIME(6))
INSERT INTO users VALUES (1, NULL), (2, '1970-01-01')
CREATE UNIQUE INDEX u ON users ((COALESCE(deleted_at, TIMESTAMP '1970-01-01 00:00:00'))) => error 1062
ALTER TABLE users ADD UNIQUE v ((COALESCE(deleted_at, DATE '1970-01-01'))) => error 1062
CREATE TABLE declared (id INT PRIMARY KEY, deleted_at DATETIME(6), UNIQUE ((COALESCE(deleted_at, TIMESTAMP '1970-01-01 00:00:00'))))
INSERT INTO declared SELECT * FROM users => error 1062

-- No key or constraint depends on the current date, and no definition on a query.
CREATE TABLE times (d DATETIME, t TIME, KEY ((ADDTIME(d, t))), KEY ((TIMESTAMP(d, t))), CHECK (UNIX_TIMESTAMP(d) > 0))
CREATE INDEX a ON times ((COALESCE(d, t))) => error 3758
CREATE INDEX b ON times ((DATEDIFF(d, t))) => error 3758
CREATE INDEX c ON times ((d > t)) => error 3758
CREATE TABLE clock_check (d DATETIME CHECK (d > NOW())) => error 3814
CREATE TABLE variable_check (a INT CHECK (a > @minimum)) => error 1054
CREATE TABLE aggregate_default (a INT DEFAULT (COUNT(*))) => error 1235
CREATE TABLE invalid (a INT DEFAULT (b), b INT DEFAULT (1)) ~> cannot refer to a column defined after it
CREATE INDEX hidden ON times ((_row_id + 1)) => error 3758

-- A literal default is converted as an inserted value is.
CREATE TABLE literals (y YEAR DEFAULT '0000', b BINARY(1) DEFAULT b'1', n INT DEFAULT 2.5e0, city VARCHAR(4) CHARACTER SET latin1 DEFAULT 'Köln', d DATE DEFAULT 20240108 CHECK (DAYNAME(d) <> 'sunday'))
SELECT column_default FROM information_schema.columns WHERE table_schema = DATABASE() AND table_name = 'literals' ORDER BY ordinal_position => 0000 | 0x01 | 2 | Köln | 2024-01-08
CREATE TABLE invalid (n TINYINT DEFAULT 128) => error 1067
CREATE TABLE invalid (n INT NOT NULL DEFAULT NULL) => error 1067
CREATE TABLE invalid (d DATETIME(3) DEFAULT NOW()) => error 1067

-- The session's collation does not apply to a stored expression.
b> SET NAMES utf8mb4 COLLATE utf8mb4_bin
b> INSERT INTO literals (d) VALUES ('2024-01-07') => error 3819
b> SET NAMES binary
b> INSERT INTO literals () VALUES ()
SELECT y + 0, HEX(b), n, HEX(city), city FROM literals => 0,01,2,4BF66C6E,Köln
INSERT INTO literals (city) VALUES ('Kölns') => error 1406

-- A query uses an index only for the expression that the index holds.
CREATE TABLE payments (id INT PRIMARY KEY, document JSON, amount INT, weight DOUBLE, `2024` INT, KEY paid ((IF(CAST(document->>'$.status' AS CHAR(10)) = 'paid', amount, NULL))), KEY real_weight ((CAST(weight AS REAL))), KEY total ((amount + 2024)), KEY by_status ((CAST(document->>'$.status' AS CHAR(10)) COLLATE utf8mb4_bin)))
INSERT INTO payments VALUES (1, '{"status": "paid"}', 7, 3, 1), (2, '{"status": "paid "}', 7, 0.1, 2)
SELECT id FROM payments FORCE INDEX (total) WHERE amount + `2024` = 8 => 1
b> SET NAMES utf8mb4 COLLATE utf8mb4_general_ci
b> SELECT id FROM payments FORCE INDEX (paid) WHERE IF(CAST(document->>'$.status' AS CHAR(10)) = 'paid', amount, NULL) = 7 ORDER BY id => 1 | 2
b> EXPLAIN SELECT * FROM payments WHERE amount + 2024 = 8 ~> total
b> EXPLAIN SELECT * FROM payments WHERE CAST(document->>'$.status' AS CHAR(10)) COLLATE utf8mb4_bin = 'new' ~> by_status
b> SET sql_mode = 'REAL_AS_FLOAT'
b> SELECT id FROM payments FORCE INDEX (real_weight) WHERE CAST(weight AS REAL) > 0.1 ORDER BY id => 1 | 2
b> CREATE INDEX float_weight ON payments ((CAST(weight AS REAL)))
SHOW CREATE TABLE payments ~> `real_weight` \(\(CAST\(weight as double.*`float_weight` \(\(CAST\(weight as float

-- A declared column is not the hidden primary key of the same name.
CREATE TABLE row_ids (_row_id INT, amount INT)
INSERT INTO row_ids VALUES (20, 1), (10, 2)
SELECT amount FROM row_ids WHERE _row_id = 10 => 2
DELETE FROM row_ids ORDER BY _row_id LIMIT 1
SELECT * FROM row_ids => 20,1

-- A dump with the binary character set has members in the character set of their column.
CREATE TABLE members (e ENUM('ö'), s SET('ö', 'ß')) CHARACTER SET latin1
INSERT INTO members VALUES (0xF6, 0xF62CDF)
SELECT e + 0, s + 0 FROM members => 1,3
