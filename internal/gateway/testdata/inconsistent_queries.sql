-- MySQL's result for each rejected statement contradicts its result for the equivalent one that follows.
CREATE TABLE t (id INT PRIMARY KEY, n INT, h TIME(3), e ENUM('z', 'a'), p DECIMAL(5,2), d DATE, b VARBINARY(4))
INSERT INTO t VALUES (1, NULL, '00:00:00', 'a', 2.5, '2024-01-31', '1'), (2, 2, '09:00:00', 'z', NULL, NULL, '2')

SELECT id FROM t WHERE n NOT IN (SELECT x FROM (SELECT id x FROM t LIMIT 5) a WHERE t.id > 7) ORDER BY id => error 1235
SELECT id FROM t WHERE n NOT IN (SELECT x FROM (SELECT id x FROM t) a WHERE t.id > 7) ORDER BY id => 1 | 2
SELECT id FROM t WHERE n IN (SELECT x FROM (SELECT id x FROM t LIMIT 5) a WHERE t.id > 1) => 2

SELECT id FROM t WHERE -99999.9 NOT IN (SELECT p FROM t u WHERE u.id = t.id GROUP BY p HAVING COUNT(*) > 0) => error 1235
SELECT id FROM t WHERE -999.9 NOT IN (SELECT p FROM t u WHERE u.id = t.id GROUP BY p HAVING COUNT(*) > 0) => 1

SELECT e IN (SELECT n FROM t WHERE n > 0) FROM t WHERE id = 1 => error 1235
SELECT e + 0 IN (SELECT n FROM t WHERE n > 0) FROM t WHERE id = 1 => 1

WITH c AS (SELECT id FROM t EXCEPT SELECT 1) SELECT * FROM c UNION ALL SELECT * FROM c => error 1235
WITH c AS (SELECT * FROM (SELECT id FROM t EXCEPT SELECT 1) e) SELECT * FROM c UNION ALL SELECT * FROM c => 2 | 2

SELECT * FROM (SELECT id, RANK() OVER () FROM t WHERE id = 1 EXCEPT SELECT id, n FROM t) e => error 1235
SELECT * FROM (SELECT id, RANK() OVER () FROM t WHERE id = 1 EXCEPT SELECT id, n FROM t WHERE n IS NOT NULL) e => 1,1
SELECT n FROM t EXCEPT SELECT n + 0 FROM t WHERE id = 1 => 2

SELECT id FROM t WHERE h IN (TIME(NULL), CAST('09:00:00' AS TIME)) => error 1235
SELECT id FROM t WHERE COALESCE(h) IN (CAST('10:00:00' AS TIME), CAST('09:00:00' AS TIME)) => error 1235
SELECT id FROM t WHERE h NOT BETWEEN NULL AND 5 => error 1235
SELECT id FROM t WHERE h IN (CAST('10:00:00' AS TIME), CAST('09:00:00' AS TIME)) => 2

SELECT REPLACE('aa', 'a', 'xy') UNION SELECT 'xyxy' => error 1235
SELECT REPLACE(CAST('aa' AS CHAR(9)), 'a', 'xy') UNION SELECT 'xyxy' => xyxy
SELECT REPLACE('aa', 'a', 'xy') => xyxy

-- MySQL converts these operands by rules of their own.
SELECT YEAR((SELECT h FROM t WHERE id = 2)) => error 1235
SELECT CAST(IF(id = 1, d, 1.00) AS TIME) FROM t => error 1235
SELECT b & b FROM t => error 1235
SELECT LEAST(b, id) BETWEEN '1' AND id FROM t => error 1235
