CREATE TABLE a (id INT PRIMARY KEY, region INT, name VARCHAR(9))
CREATE TABLE b (id INT PRIMARY KEY, region INT, name VARCHAR(9))
CREATE TABLE link (id INT PRIMARY KEY, a_id INT, b_id INT)
INSERT INTO a WITH RECURSIVE n (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 1000) SELECT i, i % 2, NULLIF(i, 3) FROM n
INSERT INTO b SELECT * FROM a
INSERT INTO link SELECT a.id + 1000 * b.id, a.id, a.id + b.id FROM a, b WHERE b.id <= 3

-- The many-to-many join on region would have 500,000 rows.
EXPLAIN ANALYZE SELECT COUNT(*) FROM a, b, link WHERE a.region = b.region AND a_id = a.id AND b_id = b.id !~> rows=\d{5}
SELECT COUNT(*) FROM a, b, link WHERE a.region = b.region AND a_id = a.id AND b_id = b.id => 998

-- An equality of all branches joins the tables, and the tests of one table restrict its key.
EXPLAIN ANALYZE SELECT COUNT(*) FROM a, b WHERE (a.id = b.id AND a.region = 1) OR (b.name LIKE '2%' AND b.id = a.id) !~> (rows|loops)=\d{5}
SELECT COUNT(*) FROM a, b WHERE (a.id = b.id AND a.region = 1) OR (b.name LIKE '2%' AND b.id = a.id) => 556
EXPLAIN SELECT * FROM a, b WHERE (a.id = 1 AND b.id IN (2, 3)) OR (a.id BETWEEN 4 AND 5 AND b.id = 6) !~> full scan
SELECT a.id, b.id FROM a, b WHERE (a.id = 1 AND b.id IN (2, 3)) OR (a.id BETWEEN 4 AND 5 AND b.id = 6) ORDER BY 1, 2 => 1,2 | 1,3 | 4,6 | 5,6

-- Nothing follows from a test that one branch lacks, and an outer join keeps its rows.
SELECT COUNT(*) FROM a, b WHERE a.id < 4 AND ((a.id = b.id AND b.id = 2) OR a.name IS NULL) => 1001
SELECT a.id, b.id FROM a LEFT JOIN b ON (a.id = 1 AND b.id = 2) OR (a.id = 2 AND b.name = '4') WHERE a.id < 4 ORDER BY 1 => 1,2 | 2,4 | 3,NULL
SELECT a.id FROM a LEFT JOIN b ON b.id = a.id + 999 WHERE (a.id = 1 AND b.id = 1000) OR (a.id = 2 AND b.id <=> b.region) ORDER BY 1 => 1 | 2
