-- The results are those of MySQL 8.4.
CREATE TABLE t (id INT PRIMARY KEY, zero DOUBLE, y YEAR, a INT, b INT)
INSERT INTO t VALUES (1, 0, 0, 1, 3), (2, 0, 2001, 2, 3), (3, 0, 0, 1, 7), (4, NULL, 0, 1, 8), (5, 0, 0, 2, 8)
SELECT 'x' AS k, AVG(a / b) FROM t GROUP BY k => x,0.30357143
SELECT AVG(a / b) FROM t WHERE id < 3 GROUP BY 1 + 1, id => 0.33333333 | 0.66666667
SELECT AVG(a / b) FROM t GROUP BY 'x', b => 0.50000000 | 0.14290000 | 0.18750000
SELECT SUM(-zero), AVG(-zero) FROM t GROUP BY b => -0,-0 | -0,-0 | -0,0
SELECT SUM(-zero) FROM t => 0
SELECT JSON_ARRAY(SQRT(id) IS NULL, id / 2 IS NULL, -id IS NULL, ABS(id) IS NULL, COUNT(*)) FROM t WHERE id = 1 GROUP BY id => [0, 0, false, false, 1]
-- References to a common table have one result for each row of the enclosing query.
SELECT (WITH c AS (SELECT id FROM t WHERE b = o.b ORDER BY id DESC LIMIT 1) SELECT SUM(x.id + y.id) FROM c x, c y) FROM t o ORDER BY id => 4 | 4 | 6 | 10 | 10
WITH c AS (SELECT b, SUM(a) AS s FROM t GROUP BY b) SELECT x.b, y.b FROM c x JOIN c y ON x.s = y.s AND x.b < y.b WHERE x.b = 3 => 3,8
EXPLAIN WITH c AS (SELECT b, SUM(a), MIN(zero) FROM t GROUP BY b) SELECT 1 FROM c x, c y !~> SharedRows
EXPLAIN WITH c AS (SELECT b, SUM(zero) FROM t GROUP BY b) SELECT 1 FROM c x, c y ~> SharedRows
EXPLAIN WITH c AS (SELECT b, GROUP_CONCAT(a) FROM t GROUP BY b) SELECT 1 FROM c x, c y ~> SharedRows
EXPLAIN WITH c AS (SELECT * FROM (SELECT b, ANY_VALUE(a) FROM t GROUP BY b) g) SELECT 1 FROM c x, c y ~> SharedRows
SET sql_mode = ''
EXPLAIN WITH c AS (SELECT b, a FROM t GROUP BY b) SELECT 1 FROM c x, c y ~> SharedRows
