-- The results of queries are those of MySQL 8.4.
CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(20), j JSON)
INSERT INTO t VALUES (1, 'é_٣', '{"n": 2}'), (2, 'a b', '{"n": "2"}'), (3, 'ж　1', '{"n": 10}'), (4, 'b', '{"n": 4}'), (5, '€', '{"n": null}'), (6, NULL, '{}')
SELECT id, JSON_EXTRACT(j, '$.n') BETWEEN '1' AND '3', j->'$.n' NOT BETWEEN 'NULL' AND 'NULL', j BETWEEN '{' AND '{"n": 2}' FROM t ORDER BY id => 1,1,1,1 | 2,0,1,1 | 3,1,1,1 | 4,0,1,0 | 5,0,1,0 | 6,NULL,NULL,0
SELECT REGEXP_LIKE(name, '^\\w+$'), name REGEXP '\\d', REGEXP_REPLACE(name, '[\\s\\d]', '-'), REGEXP_SUBSTR(name, '\\W'), REGEXP_INSTR(name, '\\S\\D') FROM t ORDER BY id => 1,1,é_-,NULL,1 | 0,0,a-b, ,1 | 0,1,ж--,　,1 | 1,0,b,NULL,0 | 0,0,€,€,0 | NULL,NULL,NULL,NULL,NULL
SELECT name REGEXP '\\bé' FROM t => error 1235
(SELECT 1) => 1
((SELECT id FROM t WHERE id = 1) UNION (SELECT 7)) => 1 | 7
((SELECT id FROM t)) ORDER BY id DESC LIMIT 1 => 6
(SELECT id FROM t ORDER BY id LIMIT 2) ORDER BY id DESC ~> ^error
((SELECT id FROM t ORDER BY id LIMIT 2)) LIMIT 5 ~> ^error
EXPLAIN FORMAT=json SELECT name FROM t WHERE id > (SELECT MIN(id) FROM t) ORDER BY name ~> ^\{\n  "operation": "Sort.*"inputs": \[.*"operation": "Table t, index: PRIMARY.*Subquery 1
SELECT JSON_VALUE(j, '$.n' RETURNING TIME) FROM t ~> ^error 1235 .*RETURNING
-- As on a server that has only InnoDB.
CREATE TABLE other (n INT) ENGINE = MyISAM => error 1286
SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO'
CREATE TABLE other (n INT) ENGINE = MyISAM
SHOW WARNINGS ~> ^Warning,1286,
SHOW CREATE TABLE other ~> ENGINE=InnoDB
-- A conflict names its table.
BEGIN
SELECT name FROM t WHERE id = 4 => b
b> UPDATE t SET name = 'c' WHERE id = 4
UPDATE t SET name = 'd' WHERE id = 4
COMMIT ~> ^error 1213 .*on table framework_forms.t:
