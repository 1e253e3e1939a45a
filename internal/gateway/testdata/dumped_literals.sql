-- MySQL's dump gives each string of an index expression an introducer, which a query omits.
CREATE TABLE t (id INT PRIMARY KEY, j JSON, s VARCHAR(9), KEY by_path ((cast(json_extract(`j`,_utf8mb4'$.a') as signed))), KEY by_value ((json_value(`j`, _utf8mb4'$.a' returning signed))), KEY by_position ((locate(_utf8mb4'é',`s`))))
INSERT INTO t VALUES (1, '{"a": 3, "b": 4}', 'aE'), (2, '{"a": 4}', 'é')
EXPLAIN SELECT id FROM t WHERE CAST(j->'$.a' AS SIGNED) = 3 ~> by_path
EXPLAIN SELECT id FROM t WHERE JSON_VALUE(j, '$.a' RETURNING SIGNED) = 3 ~> by_value
EXPLAIN SELECT id FROM t WHERE LOCATE('é', s) = 2 ~> by_position
SELECT id FROM t WHERE CAST(j->'$.a' AS SIGNED) = 4 => 2
SELECT id FROM t WHERE CAST(j->'$.b' AS SIGNED) = 4 => 1
SELECT id FROM t WHERE LOCATE('e', s) = 2 => 1
