-- The results are those of MySQL 8.4, except for error 1235 and the plan. The table has the text of its dump.
CREATE TABLE t (id INT PRIMARY KEY, `doc` json DEFAULT NULL, `a` int GENERATED ALWAYS AS (json_value(`doc`, _utf8mb4'$.a' returning signed)) VIRTUAL, `b` varchar(9) GENERATED ALWAYS AS (json_value(`doc`, _utf8mb4'$.b' returning char(3))) STORED, `c` date GENERATED ALWAYS AS (json_value(`doc`, _utf8mb4'$.c' returning date)) VIRTUAL, `k` int DEFAULT (json_value(`doc`, _utf8mb4'$.a' returning signed)), UNIQUE KEY `by_price` ((json_value(`doc`, _utf8mb4'$.a' returning decimal(10, 2)))), KEY `by_name` ((json_value(`doc`, _utf8mb4'$.b' returning char(5) character set utf8mb4))), KEY `by_time` ((json_value(`doc`, _utf8mb4'$.t' returning datetime(3)))), CONSTRAINT `t_chk_1` CHECK ((json_value(`doc`, _utf8mb4'$.z' returning unsigned) > 0)))
INSERT INTO t (id, doc) VALUES (1, '{"a": 7, "b": "abc", "c": "2024-01-31", "t": "2024-01-31 10:11:12.5"}'), (2, '{"a": "x", "b": "abcd", "c": "2024-02-31", "t": "2024-01-31T10:11:12Z"}'), (3, '{"a": 2.5, "b": 1, "c": 20240131, "t": "2024-01-31T10:11:12"}'), (4, '{"c": "none", "t": "2024-01-31"}'), (6, '{"c": "2024-01-31T10:11:12"}')
SELECT a, b, c, k, JSON_VALUE(doc, '$.t' RETURNING DATETIME(3)) FROM t ORDER BY id => 7,abc,2024-01-31,7,2024-01-31 10:11:12.500 | NULL,NULL,NULL,NULL,NULL | 2,1,NULL,2,NULL | NULL,NULL,NULL,NULL,NULL | NULL,NULL,2024-01-31,NULL,NULL
INSERT INTO t (id, doc) VALUES (5, '{"a": 7.001}') => error 1062
INSERT INTO t (id, doc) VALUES (5, '{"z": 0}') => error 3819
INSERT INTO t (id, doc) VALUES (5, '{"c": "24-1-31"}') => error 1235
SELECT id FROM t WHERE JSON_VALUE(doc, '$.a' RETURNING DECIMAL(10,2)) = 2.5 => 3
SELECT id FROM t FORCE INDEX (by_name) WHERE JSON_VALUE(doc, '$.b' RETURNING CHAR(5) CHARACTER SET utf8mb4) = 'ABCD' => 2
SELECT COUNT(*) FROM t FORCE INDEX (by_name) WHERE JSON_VALUE(doc, '$.b' RETURNING CHAR(3) CHARACTER SET utf8mb4) = 'ABCD' => 0
SELECT COUNT(*) FROM t FORCE INDEX (by_name) WHERE JSON_VALUE(doc, '$.b' RETURNING CHAR(5)) = 'ABCD' => 0
SELECT id FROM t FORCE INDEX (by_time) WHERE JSON_VALUE(doc, '$.t' RETURNING DATETIME(3)) > '2024-01-31 10:11:12' => 1
CREATE INDEX by_number ON t ((JSON_VALUE(doc, '$.a' RETURNING DOUBLE)))
EXPLAIN SELECT id FROM t FORCE INDEX (by_number) WHERE JSON_VALUE(doc, '$.a' RETURNING DOUBLE) = 2.5 ~> by_number, 1 key spans
ALTER TABLE t ADD u BIGINT UNSIGNED AS (JSON_VALUE(doc, '$.a' RETURNING UNSIGNED)) STORED
SELECT id, u FROM t FORCE INDEX (by_number) WHERE JSON_VALUE(doc, '$.a' RETURNING DOUBLE) > 3 => 1,7
SHOW CREATE TABLE t ~> json_value\(doc, _utf8mb4 ?'\$.a' returning signed\)
CREATE TABLE copied LIKE t
SELECT COUNT(*) FROM information_schema.check_constraints WHERE constraint_schema = DATABASE() AND check_clause LIKE '%returning unsigned%' => 2
CREATE TABLE events (id INT PRIMARY KEY, doc JSON)
INSERT INTO events VALUES (1, '{"at": "2024-01-02T23:11:12-05:00"}'), (2, JSON_OBJECT('at', TIMESTAMP '2024-01-03 10:11:12')), (3, JSON_OBJECT('at', DATE '2024-01-04')), (4, JSON_OBJECT('at', TIME '10:11:12')), (5, '{"at": "2024/01/05"}')
ALTER TABLE events ADD day DATE AS (JSON_VALUE(doc, '$.at' RETURNING DATE)) => error 1235
DELETE FROM events WHERE id = 5
ALTER TABLE events ADD day DATE AS (JSON_VALUE(doc, '$.at' RETURNING DATE)), ADD at DATETIME AS (JSON_VALUE(doc, '$.at' RETURNING DATETIME))
SELECT day, at, JSON_VALUE(doc, '$.at' RETURNING SIGNED) FROM events ORDER BY id => 2024-01-02,NULL,NULL | 2024-01-03,2024-01-03 10:11:12,NULL | 2024-01-04,2024-01-04 00:00:00,NULL | NULL,NULL,NULL
-- A computation gets the digits beyond the scale. A comparison that depends on them is rejected.
CREATE TABLE prices (id INT PRIMARY KEY, doc JSON, wide DECIMAL(12,4) AS (JSON_VALUE(doc, '$.a' RETURNING DECIMAL(6,2))) STORED, KEY (wide), KEY by_price ((JSON_VALUE(doc, '$.a' RETURNING DECIMAL(6,2)))), KEY by_product ((JSON_VALUE(doc, '$.a' RETURNING DECIMAL(6,2)) * 1)))
INSERT INTO prices (id, doc) VALUES (1, '{"a": 1.255}'), (2, '{"a": 1.249}')
SELECT JSON_VALUE(doc, '$.a' RETURNING DECIMAL(6,2)), JSON_VALUE(doc, '$.a' RETURNING DECIMAL(6,2)) * 100, ROUND(JSON_VALUE(doc, '$.a' RETURNING DECIMAL(6,2)), 1), wide FROM prices ORDER BY id => 1.26,125.50,1.3,1.2550 | 1.25,124.90,1.2,1.2490
SELECT SUM(JSON_VALUE(doc, '$.a' RETURNING DECIMAL(6,2))) FROM prices => 2.50
SELECT id FROM prices FORCE INDEX (by_price) WHERE JSON_VALUE(doc, '$.a' RETURNING DECIMAL(6,2)) = 1.26 => error 1235
SELECT id FROM prices FORCE INDEX (by_product) WHERE JSON_VALUE(doc, '$.a' RETURNING DECIMAL(6,2)) * 1 >= 1.26 => error 1235
SELECT id FROM prices USE INDEX () WHERE JSON_VALUE(doc, '$.a' RETURNING DECIMAL(6,2)) = 1.26 => error 1235
SELECT id FROM prices USE INDEX () WHERE JSON_VALUE(doc, '$.a' RETURNING DECIMAL(6,2)) > 1.251 => 1
SELECT id FROM prices FORCE INDEX (by_price) WHERE JSON_VALUE(doc, '$.a' RETURNING DECIMAL(6,2)) > 1.251 => 1
SELECT id FROM prices WHERE ROUND(JSON_VALUE(doc, '$.a' RETURNING DECIMAL(6,2)), 2) = 1.26 => 1
-- The digits pass through a merged view, a scalar subquery, UNION and INSERT ... SELECT, but not through a temporary table.
CREATE VIEW extracted AS SELECT id, JSON_VALUE(doc, '$.a' RETURNING DECIMAL(6,2)) AS price FROM prices
SELECT price, price * 100 FROM (SELECT * FROM extracted) nested ORDER BY id => 1.26,125.50 | 1.25,124.90
SELECT (SELECT price FROM extracted WHERE id = 1) * 100, (SELECT SUM(price) FROM extracted) * 100 => 125.50,250.40
SELECT price FROM extracted WHERE id = 1 UNION ALL SELECT 0.001 => 1.255 | 0.001
SELECT id FROM extracted WHERE price = (SELECT MAX(price) FROM extracted) => 1
SELECT cents FROM (SELECT price, price * 100 AS cents FROM extracted) computed GROUP BY price ORDER BY price => 124.90 | 125.50
SELECT price * 100 FROM (SELECT price FROM extracted GROUP BY price) grouped WHERE price > 1 ORDER BY price => 125.00 | 126.00
-- With groups, windows or IN, MySQL's plan decides whether a value is stored.
SELECT price * COUNT(*) OVER () * 100, price * 100 + COUNT(*) OVER () FROM extracted ORDER BY id => error 1235
SELECT price * SUM(100) FROM extracted GROUP BY id, price ORDER BY id => error 1235
SELECT price * SUM(100) FROM extracted GROUP BY id ORDER BY id => error 1235
SELECT price * SUM(100) FROM extracted WHERE id = 1 GROUP BY id => error 1235
SELECT price * 100 FROM extracted GROUP BY price WITH ROLLUP => error 1235
SELECT id, price FROM extracted GROUP BY id HAVING price = 1.26 => error 1235
SELECT id FROM prices WHERE wide IN (SELECT price FROM extracted) => error 1235
SELECT a.id, SUM(JSON_VALUE(a.doc, '$.a' RETURNING DECIMAL(6,2))) FROM prices a JOIN prices b GROUP BY a.id => error 1235
SELECT id, COUNT(*) FROM extracted WHERE price > 1.251 GROUP BY id => 1,1
SELECT MAX(price), MIN(price) * 100 FROM extracted => 1.26,124.90
-- JSON gets no padding.
SELECT JSON_ARRAY(JSON_VALUE('2.2', '$' RETURNING DECIMAL(6,2))), CONCAT(JSON_VALUE('2.2', '$' RETURNING DECIMAL(6,2))) => [2.2],2.20
CREATE TABLE labels (doc JSON, assigned VARCHAR(9))
INSERT INTO labels VALUES ('2.2', JSON_VALUE(doc, '$' RETURNING DECIMAL(6,2)))
SELECT assigned FROM labels => 2.2
SELECT JSON_ARRAY(price) FROM (SELECT JSON_VALUE(doc, '$' RETURNING DECIMAL(6,2)) AS price FROM labels) derived => error 1235
ALTER TABLE labels ADD computed VARCHAR(9) AS (JSON_VALUE(doc, '$' RETURNING DECIMAL(6,2))) => error 1235
ALTER TABLE labels ADD computed VARCHAR(9) AS (JSON_VALUE(doc, '$' RETURNING DECIMAL(6,2))) STORED
SELECT computed FROM labels => 2.2
CREATE TABLE limits (doc JSON, is_low INT AS (JSON_VALUE(doc, '$' RETURNING DECIMAL(6,2)) < 1.26), is_high INT AS (JSON_VALUE(doc, '$' RETURNING DECIMAL(6,2)) >= 2.26) STORED)
INSERT INTO limits (doc) VALUES ('1.255') => error 1235
INSERT INTO limits (doc) VALUES ('2.255')
SELECT is_low, is_high FROM limits => 0,0
-- An index holds 0 for JSON_VALID of a long number, so it serves only an expression that does not depend on that.
CREATE TABLE texts (id INT PRIMARY KEY, body VARCHAR(99), KEY by_validity ((JSON_VALID(body))), KEY by_if ((IF(JSON_VALID(body), body->>'$.a', NULL))), KEY by_case ((CASE WHEN JSON_VALID(body) THEN body->>'$.a' END)))
INSERT INTO texts VALUES (1, '89014103211118510720'), (2, '{"a": 1}'), (3, 'x')
SELECT id FROM texts FORCE INDEX (by_validity) WHERE JSON_VALID(body) = 1 ORDER BY id => 1 | 2
EXPLAIN SELECT id FROM texts FORCE INDEX (by_if) WHERE IF(JSON_VALID(body), body->>'$.a', NULL) = '1' ~> 1 key spans
EXPLAIN SELECT id FROM texts FORCE INDEX (by_case) WHERE CASE WHEN JSON_VALID(body) THEN body->>'$.a' END = '1' ~> 1 key spans
-- A virtual column would have that 0 too, so it admits no such row.
ALTER TABLE texts ADD is_valid INT AS (JSON_VALID(body)) => error 1235
ALTER TABLE texts ADD is_valid INT AS (JSON_VALID(body)) STORED, ADD CHECK (id > 2 OR JSON_VALID(body))
SELECT is_valid FROM texts ORDER BY id => 1 | 1 | 0
DELETE FROM texts WHERE id = 1
ALTER TABLE texts ADD is_virtually_valid INT AS (JSON_VALID(body))
INSERT INTO texts (id, body) VALUES (1, '89014103211118510720') => error 1235
CREATE TABLE stored_prices (id INT, wide DECIMAL(9,3))
INSERT INTO stored_prices SELECT id, price FROM extracted
INSERT INTO stored_prices SELECT DISTINCT 3, price FROM extracted
SELECT wide FROM stored_prices ORDER BY id, wide => 1.255 | 1.249 | 1.250 | 1.260
-- MySQL reads the element of a merged IF as a number, and the text of a materialized one.
CREATE TABLE choices (id INT PRIMARY KEY, doc JSON)
INSERT INTO choices VALUES (1, '{"a": 3.5}'), (2, '{"a": "2.5"}'), (3, '{"a": true}')
CREATE VIEW chosen AS SELECT id, IF(id > 0, doc->'$.a', 0) AS element FROM choices
SELECT element FROM chosen ORDER BY id => 3.5 | "2.5" | true
SELECT element + 0 FROM chosen WHERE id = 1 => 3.5
SELECT element + 0 FROM chosen WHERE id = 2 => error 1235
SELECT IF(id, element, 1) + 0 FROM chosen WHERE id = 3 => error 1235
SELECT element + 0 FROM (SELECT * FROM chosen LIMIT 9) materialized ORDER BY id => 3.5 | 0 | 0
