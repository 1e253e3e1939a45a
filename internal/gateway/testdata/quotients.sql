CREATE TABLE t (id INT PRIMARY KEY, n INT, wide DECIMAL(30,10))
INSERT INTO t VALUES (1, 1, 0), (2, 1, 0), (3, 2, 0)

-- A derived table that MySQL merges passes all digits of a quotient to an operator.
SELECT x, x * 3, x = 0.3333, CONCAT(x) FROM (SELECT id, n / 3 x FROM t) d ORDER BY id => 0.3333,1.0000,0,0.3333 | 0.3333,1.0000,0,0.3333 | 0.6667,2.0000,0,0.6667
SELECT * FROM (SELECT id, n / 3 x FROM t) d WHERE x > 0.3333 ORDER BY x DESC, id LIMIT 2 => 3,0.6667 | 1,0.3333
SELECT SUM(x), AVG(x) FROM (SELECT n / 3 x FROM t WHERE n = 1) d => 0.6667,0.33333333
SELECT x, x * 3, COUNT(*) FROM (SELECT n / 3 x FROM t) d GROUP BY x ORDER BY x => 0.3333,1.0000,2 | 0.6667,2.0000,1
SELECT x FROM (SELECT n / 3 x FROM t) d GROUP BY x HAVING x > 0.5 => 0.6667
SELECT DISTINCT x FROM (SELECT n / 3 x FROM t) d ORDER BY -x => 0.6667 | 0.3333
SELECT y * 3 FROM (SELECT * FROM (SELECT x y FROM (SELECT n / 3 x FROM t WHERE id = 1) a) b) c => 1.0000
WITH d (id, x) AS (SELECT id, n / 3 FROM t) SELECT x * 3 FROM t LEFT JOIN d ON d.id = t.id + 1 ORDER BY t.id => 1.0000 | 2.0000 | NULL
SELECT (SELECT x * 3 FROM t WHERE id = 1) FROM (SELECT id, n / 3 x FROM t) d ORDER BY id => 1.0000 | 1.0000 | 2.0000
SELECT id FROM t WHERE n IN (SELECT ROUND(x * 3, 4) FROM (SELECT n / 3 x FROM t) d) ORDER BY id => 1 | 2 | 3

-- One that it materializes rounds them.
SELECT x * 3 FROM (SELECT n / 3 x FROM t ORDER BY id LIMIT 1) d => 0.9999
SELECT x * 3 FROM (SELECT 1 / 3 x) d => 0.9999
SELECT x * 3 FROM (SELECT SUM(n) / 3 x FROM t) d => 3.9999
SELECT x * 3 FROM (SELECT DISTINCT * FROM (SELECT n / 3 x FROM t WHERE n = 1) a) b => 0.9999
SELECT x * 3 FROM (SELECT n / 3 x, (SELECT MAX(id) FROM t u WHERE u.n = t.n) y FROM t WHERE id = 1) d => 0.9999

-- A branch has the digits of its own type.
SELECT IF(n > 5, wide, n / 3), CASE WHEN n < 5 THEN n / 3 ELSE wide END FROM t WHERE id = 1 => 0.3333,0.3333

SELECT CAST('2000-01-01 00:00:01' AS DATETIME(6)) / 3 => 6666700333333.6666666660

-- A quotient equals the same quotient from a subquery.
SELECT COUNT(*) FROM (SELECT n / 3 x FROM t) a WHERE x IN (SELECT x FROM (SELECT n / 3 x FROM t) b) => 3
SELECT COUNT(*) FROM (SELECT n / 3 x FROM t) a WHERE x IN (SELECT n / 3 FROM t) => 3
SELECT COUNT(*) FROM t WHERE n / 3 IN (SELECT n / 3 FROM t) => 3
SELECT COUNT(*) FROM (SELECT n / 3 x FROM t) a WHERE x NOT IN (SELECT x FROM (SELECT n / 3 x FROM t) b) => 0
SELECT SUM(x IN (SELECT x FROM (SELECT n / 3 x FROM t) b)) FROM (SELECT n / 3 x FROM t) a => 3
WITH d AS (SELECT n / 3 x FROM t) SELECT COUNT(*) FROM d WHERE x = (SELECT MAX(x) FROM d) => 1
WITH d AS (SELECT n / 3 x FROM t) SELECT COUNT(*) FROM d WHERE x IN (SELECT MAX(x) FROM d) => 1
WITH d AS (SELECT n / 3 x FROM t) SELECT COUNT(*) FROM d WHERE x >= ALL (SELECT x FROM d) => 1
WITH d AS (SELECT id, n / 3 x FROM t) SELECT COUNT(*) FROM d WHERE x = (SELECT x FROM d WHERE id = 1) => 2
WITH d AS (SELECT n / 3 x FROM t) SELECT COUNT(*) FROM d WHERE x = (SELECT x FROM d ORDER BY x LIMIT 1) => 2
SELECT COUNT(*) FROM t WHERE n / 3 >= ALL (SELECT n / 3 FROM t) => 1
SELECT COUNT(*) FROM t WHERE n / 3 = (SELECT MAX(n / 3) FROM t) => 1
WITH d AS (SELECT n / 3 x FROM t) SELECT COUNT(*) FROM d WHERE (SELECT MIN(x) FROM d) = x => 2
WITH d AS (SELECT n / 3 x FROM t) SELECT COUNT(*) FROM d WHERE x > (SELECT MIN(x) FROM d) => 1
WITH d AS (SELECT n / 3 x FROM t) SELECT COUNT(*) FROM d WHERE x > (SELECT AVG(x) FROM d) => 1
WITH d AS (SELECT n, n / 3 x FROM t) SELECT COUNT(*) FROM d a WHERE x = (SELECT MAX(x) FROM d b WHERE b.n = a.n) => 3
WITH d AS (SELECT n, n / 3 x FROM t) SELECT COUNT(*) FROM d WHERE (n, x) IN (SELECT n, MAX(x) FROM d GROUP BY n) => error 1235
WITH d AS (SELECT n / 3 x FROM t) SELECT COUNT(*) FROM d JOIN (SELECT MAX(x) m FROM d) e ON x = m => error 1235
WITH d AS (SELECT n / 3 x FROM t) SELECT COUNT(*) FROM (SELECT x, MAX(x) OVER () m FROM d) e WHERE x = m => 1

-- Quotients that differ only beyond their scale are not equal to one from a subquery.
CREATE TABLE ratios (id INT PRIMARY KEY, n INT, d INT)
INSERT INTO ratios VALUES (1, 1, 3), (2, 33334, 100000), (3, 33331, 100000), (4, 1, 7), (5, 1, NULL), (6, 3333, 10000)
SELECT id FROM ratios WHERE n / d = (SELECT MAX(n / d) FROM ratios) => 2
SELECT id FROM ratios WHERE n / d < (SELECT MAX(n / d) FROM ratios) ORDER BY id => 1 | 3 | 4 | 6
SELECT id FROM ratios WHERE n / d >= ALL (SELECT n / d FROM ratios WHERE d > 0) => 2
SELECT id FROM ratios WHERE n / d > ANY (SELECT n / d FROM ratios WHERE id = 3) ORDER BY id => 1 | 2
WITH c AS (SELECT id, n / d x FROM ratios) SELECT id FROM c WHERE x = (SELECT MAX(x) FROM c) => 2
WITH c AS (SELECT id, n / d x FROM ratios) SELECT id FROM c WHERE x > (SELECT x FROM c WHERE id = 3) ORDER BY id => 1 | 2
SELECT id % 2 g FROM ratios GROUP BY g HAVING SUM(n / d) >= ALL (SELECT SUM(n / d) FROM ratios GROUP BY id % 2) => 0
SELECT MAX(n / d) = (SELECT MAX(n / d) FROM ratios), (SELECT MAX(n / d) FROM ratios) FROM ratios => 1,0.3333
SELECT (SELECT SUM(n / d) FROM ratios) IN (SELECT SUM(n / d) FROM ratios) => 1

-- An alias, and a condition that MySQL pushes into a derived table, see all digits.
CREATE TABLE r (id INT PRIMARY KEY, g INT, n INT, d INT, m DECIMAL(10,4), w DECIMAL(30,10))
INSERT INTO r VALUES (1, 1, 1, 3, 0.3333, NULL), (2, 2, 33334, 100000, 0.5, 2.5), (6, 5, 3333, 10000, 1, NULL), (7, 6, 1, 3, 0, NULL), (8, 6, 1, 3, 0, 1), (9, 7, 2, 3, 0, 1), (10, 8, 1, 2, 0, 1), (11, 6, 0, 7, 0, NULL)
SELECT g, SUM(n) / SUM(d) y FROM r GROUP BY g HAVING y = 0.3333 => 5,0.3333
SELECT g, AVG(n) y FROM r GROUP BY g HAVING y = 0.6667 =>
SELECT id, n / d y FROM r HAVING y = 0.3333 => 6,0.3333
SELECT DISTINCT g, n / d y FROM r HAVING y = 0.3333 => 1,0.3333 | 2,0.3333 | 5,0.3333 | 6,0.3333
SELECT g FROM (SELECT g, SUM(n) / SUM(d) y FROM r GROUP BY g) e WHERE y = 0.3333 => 5
SELECT e.g FROM r JOIN (SELECT g, SUM(n) / SUM(d) y FROM r GROUP BY g) e ON e.g = r.g AND y = 0.3333 => 5
SELECT e.g FROM r LEFT JOIN (SELECT g, SUM(n) / SUM(d) y FROM r GROUP BY g) e ON e.g = r.g AND y = 0.3333 WHERE id < 7 ORDER BY id => 1 | 2 | 5
SELECT g FROM (SELECT DISTINCT g, n / d y FROM r) e WHERE y = 0.3333 ORDER BY g => error 1235
SELECT g FROM (SELECT g, n / d y FROM r GROUP BY g, y) e WHERE y = 0.3333 ORDER BY g => error 1235
SELECT id, n / d y FROM r WHERE id < 7 ORDER BY y * 100000 => 6,0.3333 | 1,0.3333 | 2,0.3333

-- An aggregate reads rounded values from a temporary table.
SELECT MAX(n / d) * 3, AVG(DISTINCT n / d) FROM r => 2.0000,0.37500000
SELECT g, SUM(n / d), AVG(n / d), MAX(n / d) * 3 FROM r WHERE g IN (6, 7) GROUP BY g ORDER BY g => 6,0.6666,0.22220000,0.9999 | 7,0.6667,0.66670000,2.0001
SELECT g, SUM(n / d), COUNT(DISTINCT n) FROM r WHERE g IN (6, 7) GROUP BY g ORDER BY g => 6,0.6667,2 | 7,0.6667,1
SELECT g, SUM(n / d), AVG(n / d) FROM r WHERE g = 6 GROUP BY g => 6,0.6667,0.22222222
SELECT AVG(n / d) FROM r WHERE g = 1 GROUP BY id => 0.33333333
SELECT DISTINCT SUM(n / d) OVER (), AVG(n / d) OVER () FROM r WHERE g = 6 => 0.6666,0.22220000
SELECT SUM(n / d) OVER (ORDER BY id ROWS UNBOUNDED PRECEDING) FROM r WHERE g = 6 ORDER BY id => 0.3333 | 0.6666 | 0.6666
SELECT AVG(COALESCE(w, n)), MAX(COALESCE(w, n)) / 3, AVG(DISTINCT COALESCE(w, id)) FROM r WHERE id IN (1, 7, 11) => 0.66666666600000,0.33333333300000,6.33333333333333
SELECT AVG(COALESCE(w, n)) FROM r WHERE id IN (1, 7, 11) GROUP BY id > 0 => 0.66666666666667
SELECT DISTINCT AVG(COALESCE(w, n)) OVER () FROM r WHERE id IN (1, 7, 11) => 0.66666666666667
SELECT IF(g > 100, MAX(w), SUM(n) / 3), IF(g > 100, 0.0000000001, g / 3) FROM r WHERE g < 2 GROUP BY g => 0.3333,0.3333333330
SELECT IF(g > 100, MAX(w), SUM(n) / 3), IF(g > 100, 0.0000000001, g / 3) FROM r WHERE g < 2 GROUP BY id => 0.3333,0.3333
SELECT IF(g > 100, w, g / 3), RANK() OVER () FROM r WHERE g < 2 => 0.3333333330,1
SELECT * FROM (SELECT IF(g > 100, w, g / 3) FROM r WHERE g < 2) e => error 1235

-- A match that depends on MySQL's plan is rejected.
SELECT a.id, b.id FROM r a JOIN r b ON a.n / a.d = b.m => error 1235
SELECT a.id, b.id FROM r a JOIN r b ON a.n / a.d = b.m WHERE a.d = 2 => 10,2
SELECT id FROM r WHERE n / d IN (SELECT n / d FROM r WHERE id = 1) => error 1235
SELECT id FROM r WHERE n / d IN (SELECT AVG(n) FROM r WHERE g = 6) => error 1235
SELECT id FROM r WHERE n / d IN (SELECT n / d FROM r WHERE id = 9) => 9
SELECT g FROM r GROUP BY g HAVING SUM(n / d) = (SELECT SUM(n / d) FROM r WHERE g = 1) =>
SELECT g FROM r GROUP BY g HAVING AVG(n) = (SELECT AVG(n) FROM r GROUP BY g ORDER BY 1 LIMIT 1) => 6
