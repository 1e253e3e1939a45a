CREATE TABLE t (id INT PRIMARY KEY, b INT, c INT)
CREATE TABLE w (x INT)
INSERT INTO t VALUES (1, 1, 3), (2, 2, 3)
INSERT INTO w VALUES (0), (1), (2), (3)

-- A subquery in HAVING prefers a table's column to an alias, and sees one that is not selected.
SELECT b - 1 AS b FROM t HAVING (SELECT MAX(x) FROM w WHERE x = b) = 1 => 0
SELECT b - 1 AS b FROM t NATURAL RIGHT JOIN t u HAVING (SELECT b) = 1 => 0
SELECT id FROM t HAVING EXISTS (SELECT 1 FROM w WHERE x = t.b + 2) => 1
SELECT b - 1 AS b, b AS z FROM t GROUP BY id HAVING (SELECT b) = 1 => 0,1

-- The HAVING of a subquery prefers an alias of the enclosing query.
SELECT b - 1 AS b FROM t HAVING (SELECT x FROM w HAVING x = b) = 1 => 1
SELECT b - 1 AS b, (SELECT x FROM w HAVING x = b) FROM t ORDER BY id => 0,0 | 1,1
SELECT b - 1 AS b FROM t ORDER BY (SELECT x FROM w HAVING x = b) = 1 DESC LIMIT 1 => 1
SELECT id FROM t HAVING (SELECT x FROM w HAVING x = b) = 1 => 1

-- A view stores the same resolution.
CREATE VIEW by_column AS SELECT b - 1 AS b FROM t HAVING (SELECT b) = 1
SELECT * FROM by_column => 0
CREATE VIEW by_alias AS SELECT b - 1 AS b, (SELECT x FROM w HAVING x = b) AS found FROM t
SELECT * FROM by_alias ORDER BY b => 0,0 | 1,1

-- In a temporary table, MySQL gives these references the values of another group, so they are rejected unless a key has the groups.
CREATE TABLE grouped (id INT PRIMARY KEY, plain INT, indexed INT, KEY (indexed))
INSERT INTO grouped VALUES (1, 1, 1), (2, 2, 2)
SELECT SUM(id) AS total, (SELECT x FROM w HAVING x = total) FROM grouped GROUP BY plain => error 1235
SELECT plain FROM grouped GROUP BY plain HAVING (SELECT MAX(x - plain) FROM w) = 2 => error 1235
SELECT DISTINCT plain FROM grouped HAVING (SELECT MAX(x - plain) FROM w) = 2 => error 1235
SELECT indexed FROM grouped GROUP BY indexed HAVING (SELECT MAX(x - indexed) FROM w) = 2 => 1
SELECT SUM(id) AS total FROM grouped GROUP BY plain HAVING (SELECT x FROM w HAVING x = total) = 2 => 2
SELECT plain FROM grouped GROUP BY plain HAVING (SELECT MAX(x) FROM w WHERE x < plain) = 1 => 2
