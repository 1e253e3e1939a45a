CREATE TABLE t (id INT PRIMARY KEY, a TINYINT, b INT, c INT, model_year YEAR, duration TIME(3), UNIQUE KEY first_key (a), KEY second_key (b, a, c, id))
INSERT IGNORE INTO t (id, a, b, model_year) VALUES (1, 1000, 2, 0), (1, 0, 0, 0), (2, 0, 3, 0)
SHOW WARNINGS LIMIT 1 ~> 1264
SELECT CAST(AVG(b) AS SIGNED), CAST(AVG(b) + 0 AS SIGNED) FROM t => 2,3
SELECT CAST(AVG(b) AS UNSIGNED) FROM t => 3
SELECT HEX(CHAR(228 USING utf16)) => 00E4
SELECT HEX(CHAR(65, NULL, 66 USING utf16)) => 00410042
SELECT datetime_precision FROM information_schema.columns WHERE table_schema = DATABASE() AND column_name = 'duration' => 3
SELECT GROUP_CONCAT(column_key ORDER BY ordinal_position) FROM information_schema.columns WHERE table_schema = DATABASE() => PRI,UNI,MUL,,,
