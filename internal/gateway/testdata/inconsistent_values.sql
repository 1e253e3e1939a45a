-- MySQL's result for these values depends on the clause, or contradicts an equivalent expression.
CREATE TABLE t (id INT PRIMARY KEY, y YEAR, n INT, u BIGINT UNSIGNED, d DECIMAL(30,10), p DECIMAL(5,2), g VARCHAR(8) COLLATE utf8mb4_general_ci, v VARCHAR(8), b VARCHAR(8) COLLATE utf8mb4_bin, h TIME(3))
INSERT INTO t VALUES (1, 2024, -1, 18446744073709551615, -99999999999.9999999999, 0, 'a', 'a', 'a', '-00:00:00.1')
SELECT id FROM t WHERE y = 24 => error 1235
SELECT id FROM t WHERE u IN (n, id) => error 1235
SELECT u IN (-1, 5), u = n FROM t => 0,0
SELECT id FROM t WHERE p < -0.001 => error 1235
SELECT id FROM t WHERE p > -0.011 AND p < 0.001 AND p <> -0.001 => 1
SELECT id FROM t WHERE d = -1e11 => error 1235
SELECT id FROM t WHERE d < -1e10 => 1
SELECT CAST(h AS TIME) FROM t => error 1235

-- A list has one collation.
SELECT CASE 'A' WHEN v THEN 1 WHEN b THEN 2 END FROM t => error 1235
SELECT NULL IN (g, v) FROM t => error 1267
SELECT g BETWEEN v AND b FROM t => error 1267
SELECT b IN (g, v), CONCAT(g, v, b) FROM t => 1,aaa
