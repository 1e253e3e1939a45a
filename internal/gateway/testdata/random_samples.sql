CREATE TABLE t (id INT PRIMARY KEY, n INT)
INSERT INTO t WITH RECURSIVE s (id) AS (SELECT 1 UNION ALL SELECT id + 1 FROM s WHERE id < 100) SELECT id, 0 FROM s

-- A materialized derived table is evaluated once in a statement, also inside a subquery.
SELECT COUNT(DISTINCT v) FROM (SELECT (SELECT u FROM (SELECT UUID() u) x) v FROM t LIMIT 100) d => 1
SELECT COUNT(DISTINCT v) FROM (SELECT (SELECT u FROM (SELECT UUID() u) x WHERE RAND() < 2) v FROM t LIMIT 100) d => 1
SELECT COUNT(DISTINCT v) FROM (SELECT (SELECT * FROM (VALUES ROW(UUID())) x) v FROM t LIMIT 100) d => 1
SELECT COUNT(DISTINCT v) FROM (SELECT (SELECT u FROM (SELECT (SELECT RAND() FROM t LIMIT 1) u FROM t WHERE id = 1) x) v FROM t LIMIT 100) d => 1
WITH y AS (SELECT u FROM (SELECT UUID() u FROM t LIMIT 1) x) SELECT COUNT(DISTINCT v) FROM (SELECT (SELECT u FROM y WHERE RAND() < 2) v FROM t LIMIT 100) d => 1
WITH x AS (SELECT id FROM t ORDER BY RAND() LIMIT 10) SELECT COUNT(*) FROM t WHERE id NOT IN (SELECT id FROM x) => 90
UPDATE t SET n = n + 1 WHERE id IN (SELECT id FROM (SELECT id FROM t ORDER BY RAND() LIMIT 30) x)
UPDATE t SET n = n + 1000 WHERE id = (SELECT id FROM (SELECT id FROM t ORDER BY RAND() LIMIT 1) x)
SELECT SUM(n) FROM t => 1030

-- The subquery itself, a merged derived table and a correlated one are evaluated for each row.
SELECT COUNT(DISTINCT v) FROM (SELECT (SELECT CONCAT(u, UUID()) FROM (SELECT UUID() u) x) v FROM t LIMIT 100) d => 100
SELECT COUNT(DISTINCT v) FROM (SELECT (SELECT u FROM (SELECT UUID() u FROM t WHERE id = 1) x) v FROM t LIMIT 100) d => 100
SELECT COUNT(DISTINCT v) FROM (SELECT (SELECT u FROM (SELECT UUID() u FROM t i WHERE i.id = t.id LIMIT 1) x) v FROM t LIMIT 100) d => 100

DELETE FROM t WHERE id IN (SELECT id FROM (SELECT id FROM t ORDER BY RAND() LIMIT 40) x)
SELECT COUNT(*) FROM t => 60

-- In a subquery of a write, every derived table is materialized.
UPDATE t SET n = (SELECT id FROM (SELECT id FROM t ORDER BY RAND()) x LIMIT 1)
SELECT COUNT(DISTINCT n) FROM t => 1
UPDATE t SET n = (SELECT id FROM (SELECT id, RAND() r FROM t) x ORDER BY r LIMIT 1)
SELECT COUNT(DISTINCT n) FROM t => 1

-- Inside a derived table of a write, it is merged again.
CREATE TABLE samples (id INT PRIMARY KEY, v CHAR(36))
INSERT INTO samples SELECT * FROM (SELECT id, (SELECT u FROM (SELECT UUID() u FROM t) x LIMIT 1) v FROM t o) y
SELECT COUNT(DISTINCT v) FROM samples => 60
UPDATE samples JOIN (SELECT id, (SELECT r FROM (SELECT id, RAND() r FROM t) x WHERE x.id > -o.id LIMIT 1) r FROM t o) y USING (id) SET v = r
SELECT COUNT(DISTINCT v) FROM samples => 60

-- A correlated subquery and a join do not cache a merged table. They still cache a materialized table inside it.
SELECT COUNT(DISTINCT v) FROM (SELECT (SELECT u FROM (SELECT id, UUID() u FROM t) x WHERE x.id > -o.id LIMIT 1) v FROM t o) d => 60
SELECT COUNT(DISTINCT v) FROM (SELECT (SELECT u FROM t LEFT JOIN (SELECT id, UUID() u FROM t) x USING (id) LIMIT 1) v FROM t o LIMIT 60) d => 60
SELECT COUNT(*) FROM t o WHERE EXISTS (SELECT 1 FROM (SELECT id, UUID() u FROM (SELECT id FROM t ORDER BY RAND() LIMIT 30) z) x WHERE x.id = o.id) => 30
SELECT (SELECT COUNT(x.id) FROM t o LEFT JOIN (SELECT z.id FROM t LEFT JOIN (SELECT id FROM t LIMIT 20) z USING (id) WHERE RAND() < 2) x USING (id)) => 20
SELECT (SELECT COUNT(*) FROM t o STRAIGHT_JOIN (SELECT b.id FROM t a JOIN t b ON a.id <= b.id WHERE RAND() < 2) x ON x.id = o.id) => 1830

-- MySQL ignores the ORDER BY of these merged tables.
REPLACE INTO samples SELECT * FROM (SELECT id, (SELECT id FROM (SELECT id FROM t ORDER BY RAND()) x LIMIT 1) v FROM t o) y => error 1235
UPDATE samples JOIN (SELECT id FROM t WHERE id = (SELECT id FROM (SELECT id, RAND() r FROM t ORDER BY r) x LIMIT 1)) y USING (id) SET v = 0 => error 1235
DELETE samples FROM samples JOIN (SELECT id FROM t WHERE id = (SELECT id FROM (SELECT id FROM t ORDER BY UUID()) x LIMIT 1)) y USING (id) => error 1235
SELECT id FROM t WHERE id = (SELECT DISTINCT id FROM (SELECT * FROM (SELECT id FROM t ORDER BY RAND()) z) x LIMIT 1) => error 1235
SELECT COUNT(*) FROM t WHERE id IN (SELECT id FROM (SELECT ANY_VALUE(id) id FROM (SELECT id FROM t ORDER BY RAND()) z GROUP BY id > 0) x) => 1

-- A correlated sample is drawn once for each row that it refers to, also if two such rows have equal values.
SELECT DISTINCT (SELECT COUNT(x.id) FROM t LEFT JOIN (SELECT id FROM t WHERE n = o.n ORDER BY RAND() LIMIT 3) x USING (id)) FROM t o => 3
SELECT DISTINCT (SELECT COUNT(*) FROM t WHERE id IN (SELECT id FROM (SELECT id FROM t WHERE n = o.n ORDER BY RAND() LIMIT 3) x)) FROM t o => 3
SELECT COUNT(DISTINCT v) FROM (SELECT (SELECT u FROM (SELECT UUID() u FROM t WHERE n = o.n LIMIT 1) x) v FROM t o) d => 60
SELECT (SELECT COUNT(DISTINCT u) FROM t o, LATERAL (SELECT UUID() u FROM t WHERE n = o.n LIMIT 1) x) => 60
