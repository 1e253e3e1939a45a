-- The engine's parser drops or misreads a part of each of these statements. The results are those of MySQL 8.4.
SELECT DATE "2024-01-01" = '2024-01-01 00:00:00', "a" /* comment */ "b", 2e5x, 1.5e1x => 1,ab,200000,15
SET @'amount' = 5
SELECT @amount, @'amount', @"amount" => 5,5,5
CREATE TABLE t (id INT PRIMARY KEY UNIQUE KEY, code NCHAR(3) COLLATE utf8mb3_bin, 1st INT, CONSTRAINT ignored UNIQUE KEY by_code (code), CONSTRAINT by_first UNIQUE KEY (1st))
ALTER TABLE t ADD CONSTRAINT ignored UNIQUE by_both (code, 1st)
SELECT DISTINCT LOWER(index_name) FROM information_schema.statistics WHERE table_schema = DATABASE() ORDER BY 1 => by_both | by_code | by_first | id | primary
INSERT INTO t (t.id, `t`.code, t.1st) VALUES (1, 'a', 2)
INSERT INTO t (code, other.id) VALUES ('b', 2) => error 1054
INSERT INTO t SET t.code = 1.5, other.id = 2 => error 1054
DELETE t USING t => error 1064
SELECT t.1st, code = 'A' FROM t => 2,0
SHOW TABLES LIKE '' =>
SHOW COLUMNS FROM t LIKE "" =>
SHOW VARIABLES LIKE '' =>
b> SET sql_mode = 'REAL_AS_FLOAT'
b> CREATE TABLE reals (amount REAL)
INSERT INTO reals VALUES (16777217)
SELECT CAST(amount AS SIGNED) FROM reals => 16777216

-- A quoted name is a column, and an unquoted one a variable.
CREATE TABLE events (id INT PRIMARY KEY, `@amount` INT CHECK (`@amount` > 0), KEY ((`@amount` + 1)))
INSERT INTO events (id, `@amount`) VALUES (1, 1), (2, NULL)
INSERT INTO events VALUES (3, -1) => error 3819
DELETE FROM events WHERE `@amount` IS NULL
UPDATE events SET `@amount` = `@amount` + 1
SELECT `@amount` FROM events JOIN events e USING (`@amount`) WHERE `@amount` + 1 = 3 => 2
SELECT @amount, events.`@amount` FROM events => 5,2

-- MySQL accepts these.
SELECT @amount, `@amount` FROM events => error 1235
SELECT @'a b' => error 1235
SET sql_mode = 1048576 => error 1235
ALTER TABLE t ADD INDEX (code) PARTITION BY HASH (id) => error 1235
SET sql_mode = 'NO_BACKSLASH_ESCAPES' => error 1235
SELECT @@sql_mode !~> BACKSLASH
