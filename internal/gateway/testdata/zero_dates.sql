SET sql_mode = 'STRICT_TRANS_TABLES'
CREATE TABLE t (id INT PRIMARY KEY, d DATE NOT NULL, m DATETIME(3), KEY by_year ((YEAR(d))))
INSERT INTO t VALUES (1, '0000-00-00', '0000-00-00'), (2, '2020-02-03', '2020-02-03 04:05:06')
CREATE INDEX by_date ON t ((DATE(m)))
SELECT YEAR(d), QUARTER(d), MONTH(m), DAY(m), DATE(m), CAST(m AS DATE), EXTRACT(YEAR FROM COALESCE(m, d)) FROM t WHERE id = 1 => 0,0,0,0,0000-00-00,0000-00-00,0
SELECT COALESCE(DAYOFYEAR(d), DAYOFWEEK(d), WEEKDAY(d), WEEKOFYEAR(d), TO_DAYS(d), TO_SECONDS(d)), DAYNAME(d), MONTHNAME(d) FROM t WHERE id = 1 => NULL,NULL,NULL
SELECT id FROM t FORCE INDEX (by_year) WHERE YEAR(d) = 0 => 1
SELECT id FROM t FORCE INDEX (by_date) WHERE DATE(m) < '2000-01-01' => 1
SELECT id FROM t IGNORE INDEX (by_year) WHERE YEAR(d) = 2020 => 2
SELECT YEAR((SELECT MIN(m) FROM t)) => error 1235
SELECT LAST_DAY(d) FROM t => error 1235
SET sql_mode = 'NO_ZERO_DATE'
SELECT YEAR(d) FROM t WHERE id = 1 => 0
SELECT DATE(m) FROM t WHERE id = 1 => 0000-00-00
SELECT DATE(MIN(m)) FROM t => error 1235
DELETE FROM t WHERE id = 1
SELECT COUNT(*) FROM t FORCE INDEX (by_date) => 1

-- The default mode stores no new zero date.
SET sql_mode = ''
CREATE TABLE legacy (id INT PRIMARY KEY, d DATE NOT NULL DEFAULT '0000-00-00', m DATETIME, n INT, CHECK (d <> '0000-00-00' OR n > 0))
INSERT INTO legacy VALUES (1, 0, 0, 1), (2, '2020-02-03', '2020-02-03', 1)
SET sql_mode = DEFAULT, collation_connection = DEFAULT
SELECT @@sql_mode = @@global.sql_mode, FIND_IN_SET('NO_ZERO_DATE', @@sql_mode) > 0, 'a' = 'A' => 1,1,1
INSERT INTO t (id, d) VALUES (3, '0000-00-00') => error 1292
INSERT INTO t (id, d) VALUES (3, 0) => error 1292
INSERT INTO t (id, d) VALUES (3, '2020-00-01') => error 1292
UPDATE t SET m = '2020-01-00 01:02:03' => error 1292
INSERT INTO t SELECT id, d, m FROM legacy WHERE id = 1 => error 1292
UPDATE legacy SET m = d => error 1292
CREATE TABLE rejected (d DATE DEFAULT '0000-00-00') => error 1067
CREATE TABLE rejected (m TIMESTAMP DEFAULT 0) => error 1067
SELECT DATE '0000-00-00' => error 1525
INSERT IGNORE INTO t VALUES (3, '0000-00-00', '2020-01-00')
SELECT d, m FROM t WHERE id = 3 => 0000-00-00,0000-00-00 00:00:00.000

-- Stored zero dates and defaults stay usable.
UPDATE legacy SET n = 2, d = d WHERE m = 0
UPDATE legacy SET n = 0 => error 3819
INSERT INTO legacy (id, n) VALUES (3, 1)
CREATE INDEX by_day ON legacy (d)
CREATE INDEX by_date ON legacy ((DATE(m)))
SELECT id, d, n FROM legacy FORCE INDEX (by_day) WHERE d = 0 => 1,0000-00-00,2 | 3,0000-00-00,1
SELECT id FROM legacy FORCE INDEX (by_date) WHERE DATE(m) < '2000-01-01' => 1
SELECT id FROM legacy WHERE d > 0 => 2
SELECT id FROM legacy WHERE d = '0000-00-00' => error 1525
SELECT id FROM legacy WHERE m = (SELECT MIN(m) FROM legacy) => error 1235
CREATE TABLE copied LIKE legacy
UPDATE legacy SET m = NULL WHERE m = 0
SELECT COUNT(m) FROM legacy => 1
