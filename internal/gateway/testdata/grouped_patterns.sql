CREATE TABLE t (id INT PRIMARY KEY, code VARCHAR(9), KEY whole (code), KEY prefix (code(1)))
INSERT INTO t VALUES (1, 'ss'), (2, 'ß'), (4, 'a'), (8, 't')

-- LIKE restricts the key range below the grouping. The group of 'ss' keeps 'ß', which does not match.
EXPLAIN SELECT * FROM (SELECT code, SUM(id) total FROM t FORCE INDEX (whole) GROUP BY code) q WHERE code LIKE 's%' !~> full scan
SELECT total FROM (SELECT code, SUM(id) total FROM t FORCE INDEX (whole) GROUP BY code) q WHERE code LIKE 's%' => 3
SELECT total FROM (SELECT code, SUM(id) total FROM t FORCE INDEX (prefix) GROUP BY code) q WHERE code LIKE 'ss%' => 3
SELECT total FROM (SELECT code, SUM(id) total FROM t FORCE INDEX (PRIMARY) GROUP BY code) q WHERE code LIKE 's%' => 3
SELECT total FROM (SELECT code, SUM(id) total FROM t FORCE INDEX (whole) GROUP BY code) q WHERE code NOT LIKE 's%' ORDER BY 1 => 4 | 8
SELECT total FROM (SELECT b.code, SUM(a.id) total FROM t a LEFT JOIN t b ON a.id = b.id GROUP BY b.code) q WHERE code LIKE 's%' => 3
