-- NOT IN sees NULLs, with and without an index.
CREATE TABLE x (id INT PRIMARY KEY, a INT, s VARCHAR(8), m DECIMAL(4,2))
CREATE TABLE y (id INT PRIMARY KEY, a INT, s VARCHAR(8), u TINYINT UNSIGNED)
INSERT INTO x VALUES (1, 1, 'E', 0.5), (2, 256, 'ß', 1), (3, NULL, 'c', NULL)
INSERT INTO y VALUES (1, 1, 'é', 255), (2, NULL, 'ss', 1)
SELECT id FROM x WHERE a NOT IN (SELECT a FROM y) =>
CREATE INDEX by_a ON y (a)
SELECT id FROM x WHERE a NOT IN (SELECT a FROM y) =>
SELECT id FROM x WHERE a NOT IN (SELECT a FROM y WHERE a <> 7) => 2
SELECT id FROM x WHERE a NOT IN (SELECT id FROM y) => 2
SELECT id FROM x WHERE a NOT IN (SELECT a FROM y WHERE id > 2) => 1 | 2 | 3
SELECT id FROM x WHERE a NOT IN (SELECT id FROM y UNION SELECT 7) => 2
SELECT id FROM x WHERE a <> (SELECT a FROM y WHERE id > 2) =>
SELECT id FROM x WHERE id IN (SELECT p.id FROM x p WHERE p.a NOT IN (SELECT a FROM y)) =>
SELECT (SELECT COUNT(*) FROM x p WHERE p.id = x.id AND p.a NOT IN (SELECT a FROM y)) FROM x => 0 | 0 | 0

-- IN does not convert a value to the type of the subquery.
SELECT a IN (SELECT u FROM y), m IN (SELECT id FROM y) FROM x => 1,0 | 0,1 | NULL,NULL
SELECT s IN (SELECT s FROM y), s COLLATE utf8mb4_0900_bin IN (SELECT s FROM y) FROM x => 1,0 | 1,0 | 0,0

-- A row with a NULL is unknown, unless another column differs.
SELECT (a, s) IN (SELECT a, s FROM y) FROM x => 1 | NULL | 0
SELECT id FROM x WHERE (a, s) NOT IN (SELECT a, s FROM y) => 3
SELECT id FROM x WHERE (a, id) NOT IN ((1, 1), (7, 3)) => 2
SELECT id FROM x WHERE NOT ((a, s) NOT IN (SELECT a, s FROM y)) => 1

-- A hash join on several columns compares each in its own type.
EXPLAIN SELECT x.id FROM x LEFT JOIN y USE INDEX () ON x.a = y.a AND y.s = 'e' ~> HashLookup
SELECT /*+ HASH_JOIN(x,y) */ x.id, y.id FROM x LEFT JOIN y ON x.a = y.a AND y.s = 'e' ORDER BY 1 => 1,1 | 2,NULL | 3,NULL
SELECT /*+ HASH_JOIN(x,y) */ x.id, y.id FROM x JOIN y ON x.id = y.id AND x.s = y.s ORDER BY 1 => 1,1 | 2,2
SELECT /*+ HASH_JOIN(x,y) */ x.id, y.id FROM x JOIN y ON x.id = y.id AND x.m = y.u ORDER BY 1 => 2,2
SELECT /*+ HASH_JOIN(x,y) */ x.id, y.id FROM x LEFT JOIN y ON x.id = y.id AND x.a = (SELECT COUNT(*) FROM y q WHERE q.a = x.id) ORDER BY 1 => 1,1 | 2,NULL | 3,NULL

-- An outer join on a range keeps the filter of its outer table.
CREATE INDEX by_m ON x (m DESC)
SELECT x.id, y.id FROM x LEFT JOIN y ON x.m BETWEEN y.a AND y.u AND y.s < 'f' WHERE x.s <> 'c' ORDER BY 1 => 1,NULL | 2,1

-- The subqueries of an UPDATE keep their collations.
INSERT INTO y VALUES (3, 1, 'E', 0)
UPDATE x SET m = 7 WHERE (id, s) IN (SELECT id, s FROM y)
SELECT m FROM x => 7.00 | 7.00 | NULL
UPDATE x SET m = (SELECT COUNT(*) FROM (SELECT DISTINCT s FROM y) d)
SELECT m FROM x => 2.00 | 2.00 | 2.00
UPDATE x SET m = m + 1 WHERE s IN (SELECT s FROM y)
SELECT m FROM x => 3.00 | 3.00 | 2.00
UPDATE x SET s = 'e' WHERE s IN (SELECT s FROM x p WHERE id = 1)
SELECT s FROM x => e | ß | c

-- EXISTS keeps its aggregates and its LIMIT, and its predicates on outer columns.
SELECT id FROM x WHERE EXISTS (SELECT COUNT(*) FROM y WHERE y.a = x.a) => 1 | 2 | 3
SELECT id FROM x WHERE NOT EXISTS (SELECT MAX(a) FROM y WHERE y.id > 9) =>
SELECT id FROM x WHERE EXISTS (SELECT 1 FROM y WHERE y.a = x.a LIMIT 0) =>
SELECT id FROM x WHERE NOT EXISTS (SELECT 1 FROM y WHERE x.a = 1) ORDER BY 1 => 2 | 3
SELECT id FROM x WHERE 0 = (SELECT COUNT(*) FROM y WHERE x.a = 1) ORDER BY 1 => 2 | 3
SELECT COUNT(*) FROM x JOIN y ON x.id < y.id WHERE NOT EXISTS (SELECT 1 FROM y q WHERE q.id = x.id AND q.id = y.id) => 3

-- An ENUM is compared with a text column as text, and LIKE does not ignore trailing spaces.
CREATE TABLE z (id INT PRIMARY KEY, e ENUM('z', 'a', 'b'), s VARCHAR(8), KEY (e), KEY (s)) COLLATE utf8mb4_general_ci
INSERT INTO z VALUES (1, 'z', '1'), (2, 'a', 'a '), (3, 'b', 'A')
SELECT p.id, q.id FROM z p JOIN z q ON p.s = q.e ORDER BY 1 => 2,2 | 3,2
SELECT s IN (SELECT e FROM z), e IN (SELECT s FROM z) FROM z ORDER BY id => 0,0 | 1,1 | 1,0
SELECT (SELECT COUNT(*) FROM z q WHERE p.s = q.e) FROM z p ORDER BY id => 0 | 1 | 1
SELECT MIN(e), MAX(e) FROM z => a,z
SELECT id FROM z WHERE s LIKE 'a' => 3
CREATE TABLE w (e ENUM('Z', 'a', 'B'))
INSERT INTO w VALUES ('Z'), ('a'), ('B')
SELECT MIN(e), MAX(e), SUM(e > 'b') FROM w => a,Z,1

-- An index does not change the result of a correlated subquery.
CREATE TABLE v (id INT PRIMARY KEY, a INT, s VARCHAR(8), KEY (a), KEY (s))
INSERT INTO v VALUES (1, 2, 'a'), (2, 1, '1'), (3, 1, '01')
SELECT (SELECT COUNT(*) FROM v WHERE v.s = x.id) FROM x => 2 | 0 | 0
SELECT (SELECT COUNT(*) FROM (SELECT * FROM v ORDER BY id LIMIT 2) d WHERE d.a = x.id) FROM x => 1 | 1 | 0
SELECT id FROM x WHERE EXISTS (SELECT 1 FROM v WHERE v.s = x.id) => 1
SELECT id FROM x WHERE EXISTS (SELECT 1 FROM v WHERE v.a = x.id OR v.id = x.id) ORDER BY 1 => 1 | 2 | 3
SELECT id FROM x WHERE a = (SELECT a FROM v) => error 1242

-- An uncorrelated EXISTS is evaluated once for each statement.
SELECT id FROM x p WHERE EXISTS (SELECT 1 FROM y q WHERE q.u = 0) AND EXISTS (SELECT 1 FROM v r WHERE r.a = p.id) ORDER BY 1 => 1 | 2
DELETE FROM y WHERE u = 0
SELECT id FROM x p WHERE EXISTS (SELECT 1 FROM y q WHERE q.u = 0) AND EXISTS (SELECT 1 FROM v r WHERE r.a = p.id) ORDER BY 1 =>
