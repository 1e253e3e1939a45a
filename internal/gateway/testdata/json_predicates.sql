CREATE TABLE t (id INT PRIMARY KEY, n INT)
INSERT INTO t VALUES (1, 5)

-- A predicate over columns becomes an integer if another argument has an aggregate or a window function.
SELECT JSON_ARRAY(n > 4, n IS NULL, NOT n, n IN (SELECT id FROM t), RAND() < 2, COUNT(*)) FROM t GROUP BY n => [1, 0, 0, 0, 1, 1]
SELECT COUNT(*), JSON_OBJECT('a', n > 4, 'b', JSON_ARRAY(n < 4, COUNT(*) + 1)) FROM t GROUP BY id => 1,{"a": 1, "b": [0, 2]}
SELECT JSON_SET(JSON_OBJECT('a', MAX(id)), '$.b', n > 4) FROM t GROUP BY n => {"a": 1, "b": 1}
SELECT JSON_ARRAY(n > 4, ROW_NUMBER() OVER () > 0) FROM t => [1, true]
SELECT JSON_ARRAYAGG(JSON_ARRAY(n > 4, COUNT(*))) OVER () FROM t GROUP BY n => [[1, 1]]

-- The others stay booleans.
SELECT JSON_ARRAY(COUNT(*) > 0, TRUE, 1 = 1, EXISTS (SELECT 1 FROM t i WHERE i.id = t.n), JSON_ARRAY(n > 4)) FROM t GROUP BY n => [true, true, true, false, [true]]
SELECT JSON_ARRAY(n > 4), JSON_ARRAYAGG(JSON_ARRAY(n > 4)), COUNT(*) FROM t GROUP BY n => [true],[[true]],1
SELECT JSON_ARRAY(id IS NULL, NOT EXISTS (SELECT 1 FROM t i WHERE i.id = t.n), COUNT(*)) FROM t GROUP BY id => [false, true, 1]
