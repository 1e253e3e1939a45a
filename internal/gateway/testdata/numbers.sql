CREATE TABLE t (id INT PRIMARY KEY, tiny TINYINT, stock TINYINT UNSIGNED, big BIGINT, huge BIGINT UNSIGNED, price DECIMAL(20,2), ratio FLOAT, document JSON)
INSERT INTO t VALUES (1, 1, 200, 9223372036854775807, 10000000000000000000, 123456789012345678.91, 1, '{"id": 9007199254740993}')

-- Integer arithmetic is exact or fails.
SELECT 200 - 250, stock - 250, -stock, huge + 1, huge - big, big - 1, -big - 1 FROM t => -50,-50,-200,10000000000000000001,776627963145224193,9223372036854775806,-9223372036854775808
SELECT 200 - 250 AS difference FROM t ORDER BY id, difference => -50
SELECT * FROM (SELECT 200 - 250 AS difference) derived => -50
SELECT id FROM t WHERE tiny > 200 - 250 => 1
SELECT (SELECT stock - 250) FROM t => -50
SELECT big + 1 FROM t => error 1264
SELECT big * 2 FROM t => error 1264
SELECT -big - 2 FROM t => error 1264
SELECT huge + huge FROM t => error 1264
SELECT 1 - huge FROM t => error 1264
SELECT -huge FROM t => error 1264
SELECT SUM(big + 1) FROM t GROUP BY tiny => error 1264
INSERT INTO t (id, big) VALUES (2, 9223372036854775807 + 1) => error 1264
INSERT INTO t (id) VALUES (1) ON DUPLICATE KEY UPDATE big = big + 1 => error 1264

-- An index computes what a query does.
CREATE INDEX shortage ON t ((stock - 250))
SELECT id FROM t FORCE INDEX (shortage) WHERE stock - 250 = -50 => 1

-- An assignment that is out of range fails, and with IGNORE stores the nearest value.
UPDATE t SET tiny = 300 => error 1264
UPDATE t SET stock = stock - 201 => error 1264
UPDATE t SET big = big + 1 => error 1264
UPDATE t SET big = 1e30 => error 1264
UPDATE t SET huge = -1 => error 1264
UPDATE t SET ratio = 1e300 => error 1264
UPDATE t JOIN (SELECT 1 AS id) other USING (id) SET tiny = 300 => error 1264
INSERT INTO t (id) VALUES (1) ON DUPLICATE KEY UPDATE stock = -1 => error 1264
UPDATE IGNORE t SET stock = -2, tiny = 300
INSERT IGNORE INTO t (id, stock, tiny, big, price) VALUES (2, -2, -300, 9223372036854775807, 0.01)
SELECT stock, tiny FROM t ORDER BY id => 0,127 | 0,-128
SELECT ABS(tiny) FROM t WHERE id = 2 => 128
SELECT ABS(-big - 1) FROM t => error 1264

-- GREATEST and LEAST do not pass through a float.
SELECT GREATEST(big - 2, 1), LEAST(huge, big), GREATEST(price, 0), LEAST(price, 1), GREATEST(big, NULL) FROM t WHERE id = 1 => 9223372036854775805,9223372036854775807,123456789012345678.91,1.00,NULL
SELECT GREATEST(CAST('2020-01-01' AS DATETIME), '2021-02-03') = CAST('2021-02-03' AS DATETIME) => 1

-- SUM of integers and decimals is exact.
INSERT INTO t (id, big) VALUES (3, 9223372036854775807), (4, -12345678)
SELECT SUM(big), SUM(price), SUM(DISTINCT big), SUM(big) + 1 FROM t => 27670116110551981743,123456789012345678.92,9223372036842430129,27670116110551981744
SELECT SUM(big), SUM(huge) FROM t WHERE id = 4 => -12345678,NULL

-- A JSON column keeps 64-bit integers.
SELECT document, JSON_EXTRACT(document, '$.id') FROM t WHERE id = 1 => {"id": 9007199254740993},9007199254740993
UPDATE t SET document = '[18446744073709551615, -9007199254740993, 1.5, 7]' WHERE id = 1
SELECT document FROM t WHERE id = 1 => [18446744073709551615, -9007199254740993, 1.5, 7]
