-- A key on a generated column serves its definition.
CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT, doc JSON, at DATETIME, total SMALLINT AS (a + b) STORED, rounded INT AS (a / 2), name VARCHAR(4) COLLATE utf8mb4_bin AS (doc->>'$.name'), KEY (total), KEY (rounded), KEY (name), KEY by_day ((DATE(at))))
INSERT INTO t (id, a, b, doc, at) VALUES (1, 1, 2, '{"name": "ab"}', '2024-01-01 10:00'), (2, 3, 4, '{"name": "AB"}', '2024-01-02 10:00'), (3, 5, NULL, '{"name": "ab   "}', NULL)
EXPLAIN SELECT id FROM t WHERE a + b = 7 ~> index: total, 1 key spans
SELECT id FROM t WHERE a + b = 7 => 2
SELECT id FROM t WHERE a + b < 100000 ORDER BY a + b DESC => 2 | 1
SELECT id FROM t WHERE a + b IS NULL => 3
EXPLAIN SELECT id FROM t ORDER BY a + b LIMIT 1 ~> index: total
EXPLAIN SELECT id FROM t WHERE doc->>'$.name' = 'ab' ~> index: name, 1 key spans
SELECT id FROM t WHERE doc->>'$.name' = 'ab' ORDER BY id => 1 | 3
SELECT id FROM t FORCE INDEX (name) WHERE doc->>'$.name' LIKE 'ab   %' => 3
EXPLAIN SELECT id FROM t WHERE CAST(at AS DATE) = '2024-01-02' ~> index: by_day, 1 key spans
-- The column rounds its definition.
SELECT id FROM t FORCE INDEX (rounded) WHERE a / 2 = 1.5 => 2
-- Under NO PAD, a CHAR column drops spaces that a comparison sees.
CREATE TABLE padded (id INT PRIMARY KEY, word VARCHAR(20), lowered CHAR(20) AS (LOWER(word)), KEY (lowered))
INSERT INTO padded (id, word) VALUES (1, 'Ab'), (2, 'Ab  '), (3, 'Ac')
EXPLAIN SELECT id FROM padded WHERE LOWER(word) = 'ab' ~> index: lowered, 1 key spans
SELECT id FROM padded FORCE INDEX (lowered) WHERE LOWER(word) = 'ab' => 1
SELECT id FROM padded FORCE INDEX (lowered) WHERE LOWER(word) = 'ab  ' => 2
SELECT id FROM padded FORCE INDEX (lowered) WHERE LOWER(word) > 'ab' ORDER BY id => 2 | 3
SELECT id FROM padded FORCE INDEX (lowered) WHERE LOWER(word) > 'ab \tx' ORDER BY id => 2 | 3
-- A key on a CAST serves its operand, also for the values that it has truncated.
CREATE TABLE casts (id INT PRIMARY KEY, doc JSON, KEY by_code ((CAST(doc->>'$.code' AS CHAR(3)) COLLATE utf8mb4_bin)))
INSERT IGNORE INTO casts VALUES (1, '{"code": "abc"}'), (2, '{"code": "abcé"}'), (3, '{"code": "abd"}'), (4, '{}')
EXPLAIN SELECT id FROM casts WHERE doc->>'$.code' IN ('abc', 'x') ~> index: by_code, 2 key spans
SELECT id FROM casts FORCE INDEX (by_code) WHERE doc->>'$.code' = 'abc' => 1
SELECT id FROM casts FORCE INDEX (by_code) WHERE doc->>'$.code' = 'abcé' => 2
SELECT id FROM casts FORCE INDEX (by_code) WHERE doc->>'$.code' > 'abc' ORDER BY id => 2 | 3
SELECT id FROM casts FORCE INDEX (by_code) WHERE doc->>'$.code' < 'abcz' ORDER BY id => 1
SELECT id FROM casts FORCE INDEX (by_code) ORDER BY doc->>'$.code' DESC LIMIT 2 => 3 | 2
