CREATE TABLE t (id INT PRIMARY KEY, code VARCHAR(9), amount INT, shipped_on DATE NOT NULL)
INSERT IGNORE INTO t VALUES (1, 'ab', 1, '0000-00-00'), (2, 'AB', 10, '2024-01-01')

-- A strict write does not store a truncated GROUP_CONCAT.
CREATE TABLE summaries (notes TEXT)
INSERT INTO summaries SELECT GROUP_CONCAT(REPEAT(code, 300)) FROM t => error 1260
SELECT LENGTH(GROUP_CONCAT(REPEAT(code, 300))) FROM t => 1024

-- In MySQL, a later row of VALUES reads the earlier ones.
CREATE TABLE ordinals (n INT)
INSERT INTO ordinals VALUES (1), ((SELECT MAX(n) + 1 FROM ordinals other)) => error 1235
INSERT INTO ordinals VALUES ((SELECT COUNT(*) FROM ordinals other)), ((SELECT MAX(id) FROM t))

-- A recursive SELECT assigns its values to the types of the first.
WITH RECURSIVE r (n, name) AS (SELECT 1, NULL UNION ALL SELECT n + 1, 'a' FROM r WHERE n < 2) SELECT * FROM r => error 1406
WITH RECURSIVE r (n, route) AS (SELECT 1, 1 UNION ALL SELECT n + 1, CONCAT(route, '/2') FROM r WHERE n < 2) SELECT * FROM r => error 1265
WITH RECURSIVE r (n, u) AS (SELECT 1, CAST(1 AS UNSIGNED) UNION ALL SELECT n + 1, -n FROM r WHERE n < 2) SELECT * FROM r => error 1264
WITH RECURSIVE r (n, m, z) AS (SELECT 1, 1, NULL UNION ALL SELECT n + 1, '2', NULL FROM r WHERE n < 2) SELECT * FROM r => 1,1,NULL | 2,2,NULL

-- A filter that distinguishes the spellings of a group's key runs after the grouping.
SELECT total FROM (SELECT code, SUM(amount) AS total FROM t GROUP BY code) totals WHERE BINARY code = 'ab' => 11
SELECT total FROM (SELECT code, SUM(amount) AS total FROM t GROUP BY code) totals WHERE code = 'ab' => 11
SELECT SUM(amount) FROM t GROUP BY code HAVING BINARY code = 'ab' => 11

-- Only as a conjunct of WHERE does IS NULL match the zero date of a NOT NULL column.
SELECT id FROM t WHERE shipped_on IS NULL AND id > 0 => 1
SELECT id FROM t WHERE ISNULL(shipped_on) => 1
SELECT a.id FROM t a LEFT JOIN t b ON b.id = a.id - 1 WHERE b.shipped_on IS NULL ORDER BY 1 => 1 | 2
SELECT SUM(shipped_on IS NULL), COUNT(*) FROM t WHERE shipped_on IS NOT NULL => 0,2

SELECT ADDTIME('2024-02-29' + INTERVAL 1 DAY, '09:00:00') => error 1235
SELECT ADDTIME('2024-02-29 00:00:00' + INTERVAL 1 DAY, '09:00:00') => 2024-03-01 09:00:00

SELECT SQL_CALC_FOUND_ROWS id FROM t LIMIT 1 => 1
SET @n = 1
SELECT FOUND_ROWS() => 2
SELECT id INTO @n FROM t WHERE id = 3
SELECT FOUND_ROWS() => 0

-- Combinations of comparisons in the key's own order are pushed below the grouping.
CREATE INDEX by_code ON t (code)
EXPLAIN SELECT * FROM (SELECT code, SUM(amount) total FROM t FORCE INDEX (by_code) GROUP BY code) q WHERE code BETWEEN 'a' AND 'b' OR code IS NULL !~> full scan
EXPLAIN SELECT * FROM (SELECT code, SUM(amount) total FROM t FORCE INDEX (by_code) GROUP BY code) q WHERE code = 'a' OR code = 'b' !~> full scan
SELECT total FROM (SELECT code, SUM(amount) total FROM t IGNORE INDEX (by_code) GROUP BY code) q WHERE code IS NULL OR NOT BINARY code <> 'ab' => 11
