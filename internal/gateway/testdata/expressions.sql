-- Package scalar checks single constructs against MySQL. These steps check that every clause uses it.
CREATE TABLE t (id BIGINT UNSIGNED PRIMARY KEY, n INT, amount DECIMAL(5,2), ratio DOUBLE, weight FLOAT, status ENUM('new','paid'), code CHAR(4), day DATE, at DATETIME(6), starts TIME, lap TIME(2), y YEAR(4), document JSON)
INSERT INTO t VALUES (1800000000000000001, 1, 0.25, 1e6, 0.1, 'paid', 'ab ', '2024-01-31', '2024-01-31 10:00:00.25', '10:00:00.6', '100:00:00.126', 24, '{"n": 9, "f": 1.0}')
INSERT INTO t (id, n, status, code) VALUES (1800000000000000002, -7, 'new', '9')
SELECT CONCAT(ratio), CONCAT(weight), code, starts, lap, y, document FROM t WHERE y = 2024 => 1000000,0.1,ab,10:00:01,100:00:00.13,2024,{"f": 1.0, "n": 9}
SELECT COALESCE(status, 'none'), JSON_OBJECT('s', status), FIELD(status, 'paid'), IFNULL(day, 'n/a'), id & 1 FROM t ORDER BY id => paid,{"s": "paid"},1,2024-01-31,1 | new,{"s": "new"},0,n/a,0
SELECT n FROM t WHERE at + INTERVAL 1 DAY > '2024-02-01 10:00:00' AND at = '2024-01-31 12:00:00.25+02:00' AND day = 20240131 AND day LIKE '%-31' AND starts = '10:00:01' => 1
SELECT n FROM t WHERE code BETWEEN 1 AND '10' OR status = '2' => -7
SELECT n FROM t WHERE (status, id) > ('new', 1800000000000000001) ORDER BY n => -7 | 1
SELECT CEIL(COUNT(*) / 20), STDDEV(n), SUM(CAST(n / 3 AS DECIMAL(5,0))), MAX(status), GROUP_CONCAT(day), JSON_ARRAYAGG(amount) FROM t => 1,4,-2,paid,2024-01-31,[0.25, null]
SELECT AVG(n / 7) * 100, (SELECT AVG(n) / 7 FROM t) * 100, AVG(n / 7), (SELECT AVG(n) / 7 FROM t) FROM t => -42.85714290,-42.85714286,-0.42857143,-0.42857143
SELECT VERSION() LIKE '8.%', USER() = CURRENT_USER() OR TRUE, DATABASE() = SCHEMA(), CONNECTION_ID() > 0, LENGTH(UUID()), LAST_INSERT_ID(), FOUND_ROWS(), ROW_COUNT() => 1,1,1,1,36,0,1,-1
SELECT JSON_ARRAYAGG(n), BIT_OR(n) FROM t WHERE n = 5 => NULL,0

-- A cached plan does not keep the type or the value of an earlier constant.
SELECT ROUND(amount, 1), TIMEDIFF(starts, '01:00:00'), code LIKE 'a%' FROM t WHERE id = 1800000000000000001 => 0.3,09:00:01,1
SELECT ROUND(amount, 2), TIMEDIFF(starts, '01:00:00.5'), code LIKE 'b%' FROM t WHERE id = 1800000000000000001 => 0.25,09:00:00.5,0
PREPARE rounding FROM 'SELECT CONCAT(STR_TO_DATE(?, ?) > 0, ROUND(amount, ?) + 0e0) FROM t WHERE id = 1800000000000000001'
SET @text = '2024-01-02', @format = '%Y-%m-%d', @digits = 1
EXECUTE rounding USING @text, @format, @digits => 10.3
SET @digits = 2
EXECUTE rounding USING @text, @format, @digits => 10.25
SET @day = CAST('2024-01-31' AS DATE), @status = (SELECT status FROM t WHERE n = 1), @small = 200, @quotient = 1 / 4, @document = JSON_ARRAY(1)
SELECT @day, @status, @small - 300, @quotient * 2 = 0.5, JSON_ARRAY(@document), @status = 'PAID' => 2024-01-31,paid,-100,1,["[1]"],1

-- Strict mode turns warnings into errors, and IGNORE stores the nearest value.
INSERT INTO t (id, n) VALUES (1, '') => error 1366
INSERT INTO t (id, day) VALUES (1, '2024-02-30') => error 1292
INSERT INTO t (id, code) VALUES (1, 'abcde') => error 1406
DELETE FROM t WHERE code = 0 => error 1292
UPDATE t SET n = n / 0 => error 1365
INSERT IGNORE INTO t (id, n, amount, code, status) VALUES (1, '3x', 10000, 'abcde', 'lost')
SELECT n, amount, code, status FROM t WHERE id = 1 => 3,999.99,abcd,
SET sql_mode = ''
UPDATE t SET n = 1e20, code = 'vwxyz' WHERE id = 1
SET sql_mode = DEFAULT
SELECT n, code FROM t WHERE id = 1 => 2147483647,vwxy
UPDATE t SET n = 1e20 WHERE id = 1 => error 1264
DELETE FROM t WHERE id = 1

-- Assignments, defaults and CHECK constraints convert as queries do.
CREATE TABLE copied (status ENUM('draft','new','paid'), label VARCHAR(20), day DATE, note VARCHAR(30) DEFAULT (CONCAT(day, ' ', status)), CHECK (SIGN(LENGTH(label) / 100) = 1))
INSERT INTO copied (status, label, day) SELECT status, status, day FROM t WHERE n = 1
INSERT INTO copied (label) VALUES ('') => error 3819
SELECT * FROM copied => paid,paid,2024-01-31,2024-01-31 paid
UPDATE copied SET label = day
SELECT label FROM copied => 2024-01-31
UPDATE t SET document = JSON_SET(document, '$.amount', amount * 2) WHERE n = 1
SELECT JSON_MERGE_PATCH(document, '{"n": null}'), document, FLOOR(amount), amount FROM t WHERE n = 1 => {"f": 1.0, "amount": 0.50},{"f": 1.0, "n": 9, "amount": 0.50},0,0.25

-- An index on an expression leaves results unchanged.
ALTER TABLE t ADD INDEX positive ((n > 0)), ADD INDEX undated ((day IS NULL)), ADD INDEX due ((DATE_ADD(day, INTERVAL 1 MONTH))), ADD INDEX third ((n / 3)), ADD INDEX named ((CAST(document->>'$.n' AS SIGNED)))
SELECT n FROM t FORCE INDEX (positive) WHERE (n > 0) = 1 => 1
SELECT n FROM t FORCE INDEX (undated) WHERE (day IS NULL) = 1 => -7
SELECT n FROM t FORCE INDEX (due) WHERE DATE_ADD(day, INTERVAL 1 MONTH) = '2024-02-29' => 1
SELECT n FROM t FORCE INDEX (named) WHERE CAST(document->>'$.n' AS SIGNED) > 8 => 1
SELECT n FROM t FORCE INDEX (third) WHERE n / 3 > 0.3333 => 1
SELECT COUNT(*) FROM t FORCE INDEX (third) WHERE n / 3 = 0.3333 => 0

-- Under PAD SPACE, a tab is less than the end of a string, although its key is greater.
CREATE TABLE padded (id INT PRIMARY KEY, name VARCHAR(5) COLLATE utf8mb4_general_ci, KEY (name))
INSERT INTO padded VALUES (1, 'a\t'), (2, 'a'), (3, 'a b')
SELECT id FROM padded FORCE INDEX (name) WHERE name < 'a' => 1
SELECT id FROM padded WHERE name = (SELECT 'A') => 2
SELECT id FROM padded FORCE INDEX (name) WHERE name > 'a\t' ORDER BY id => 2 | 3

-- What has not been compared with MySQL is rejected.
SELECT SOUNDEX(code) FROM t => error 1235
SELECT GREATEST(document, document) FROM t => error 1235
UPDATE t SET n = day => error 1235
SELECT '㎏' = 'kg' => 1
CREATE TABLE accented (name VARCHAR(9) COLLATE utf8mb4_0900_as_cs) => error 1235
CREATE TABLE checked (name VARCHAR(9) CHECK (SOUNDEX(name) <> '')) => error 1235
CREATE INDEX sound ON t ((SOUNDEX(code))) ~> SOUNDEX
SET div_precision_increment = 8 => error 1235
