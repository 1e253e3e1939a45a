-- Each result is that of MySQL 8.4. A rejected form is followed by the rewrite that its error names.
CREATE TABLE t (id INT PRIMARY KEY, small TINYINT, name VARCHAR(8), day DATE, instant DATETIME, opens TIME, KEY (day))
INSERT INTO t VALUES (0, 1, 'a_b', '2020-01-01', '2020-01-01 00:00:00', '10:00:00'), (1, -2, 'e', '2020-01-02', '2020-01-01 05:00:00', '00:00:00')

-- A blank literal is 0 beside an integer column, also in a strict write.
UPDATE t SET small = 2 WHERE id = ''
UPDATE t SET small = small - 1 WHERE id IN (' ', '7') AND small BETWEEN '' AND '5'
SELECT small FROM t ORDER BY id => 1 | -2
UPDATE t SET small = 2 WHERE id = 'x' => error 1292

-- A recursive column has the range of its anchor.
WITH RECURSIVE r AS (SELECT small FROM t WHERE id = 1 UNION ALL SELECT small * 64 FROM r WHERE small = -2) SELECT * FROM r => -2 | -128
WITH RECURSIVE r AS (SELECT small FROM t WHERE id = 0 UNION ALL SELECT small * 128 FROM r WHERE small = 1) SELECT * FROM r => error 1264
WITH RECURSIVE r (n) AS (SELECT CAST(small AS SIGNED) FROM t WHERE id = 0 UNION ALL SELECT n * 128 FROM r WHERE n = 1) SELECT * FROM r => 1 | 128
WITH RECURSIVE r (n) AS (SELECT 1 UNION ALL SELECT n * 5000000000 FROM r WHERE n = 1) SELECT * FROM r => 1 | 5000000000

-- MySQL compares with each operand of a set operation in that operand's type.
SELECT '1.0' IN (SELECT 1 UNION SELECT 'x') => error 1235
SELECT '1.0' <> ANY (SELECT 1 UNION SELECT '1.0') => error 1235
SELECT 'A' IN (SELECT 'a' UNION SELECT 'x' COLLATE utf8mb4_bin) => error 1235
SELECT 9007199254740993 IN (SELECT 9007199254740992 UNION SELECT 1e0) => error 1235
SELECT id FROM t WHERE name IN (SELECT id FROM t UNION SELECT 'e') => error 1235
SELECT '1.0' IN (SELECT CAST(1 AS CHAR) UNION SELECT 'x'), '1.0' IN (SELECT * FROM (SELECT 1 UNION SELECT 'x') merged) => 0,0
SELECT id FROM t WHERE name IN (SELECT name FROM t WHERE id = 9 UNION SELECT 'E') AND id IN (SELECT 7 UNION SELECT '1') => 1

-- MySQL truncates this result to 'a_' in its temporary table.
SELECT DISTINCT REPLACE(LEFT(name, 2), 'a', LEFT(name, 2)) FROM t => error 1235
SELECT DISTINCT REPLACE(SUBSTRING(name, 1, 2), 'a', 'a_') FROM t => error 1235
SELECT DISTINCT REPLACE(CAST(LEFT(name, 2) AS CHAR(8)), 'a', LEFT(name, 2)) FROM t ORDER BY 1 => a__ | e
SELECT DISTINCT REPLACE(LEFT(name, 5), 'a', 'a_') FROM t ORDER BY 1 => a__b | e

SELECT 'a' REGEXP '[\\t-\\v]' => error 1235
SELECT 'a' REGEXP '[\\t-\\x0B]', '\n' REGEXP '[\\t-\\x0B]' => 0,1
SELECT REGEXP_INSTR('ab cd', '\\b[a-z]*', 1, 2), REGEXP_SUBSTR('ab cd', '\\b[a-z]*', 1, 3), REGEXP_INSTR('ab cd', '\\b[a-z]*', 1, 4) => 3,cd,6
SELECT REGEXP_REPLACE('ab cd', '\\b[a-z]*', 'X') => XX XX
SELECT REGEXP_REPLACE('ab cd', '\\b[a-z]+', 'X') => X X

SELECT id FROM t WHERE instant IN ('2020-01-01 00:00:00+00:00', '2021-01-01') => 0
SELECT id FROM t WHERE instant IN ('2020-01-01 00:00:00-05:00', '2021-01-01') => error 1235
SELECT id FROM t WHERE (instant, id) IN (('2020-01-01 00:00:00-05:00', 1), ('2021-01-01', 1)) => error 1235
SELECT id FROM t WHERE CASE instant WHEN '2020-01-01 00:00:00-05:00' THEN 1 END => error 1235
SELECT id FROM t WHERE '2020-01-01 00:00:00-05:00' BETWEEN day AND day => error 1235
SELECT id FROM t WHERE instant IN (CAST('2020-01-01 00:00:00-05:00' AS DATETIME), '2021-01-01') => 1
CREATE TABLE checked (day DATE CHECK (day >= '2020-01-01 00:00:00-05:00')) => error 1235

SET @short = '10:00', @full = '10:00:00'
SELECT id FROM t WHERE opens = @short => error 1235
SELECT id FROM t WHERE opens BETWEEN @short AND @full => error 1235
SELECT id FROM t WHERE opens = @full AND opens = CAST(@short AS TIME) => 0
SELECT id FROM t WHERE opens NOT IN (CAST('1970-01-01' AS DATETIME), (SELECT MAX(opens) FROM t)) => error 1235
SELECT id FROM t WHERE opens NOT IN (CAST('01:00:00' AS TIME), (SELECT MAX(opens) FROM t)) => 1
SELECT id FROM t WHERE (opens, id) < ('2024-02-29 11:02:03', 2) => error 1235
SELECT id FROM t WHERE (opens, id) < ('01:02:03', 2) => 1
SELECT DATE('1970-01-01') < YEAR('2027-01-01') => error 1235
SELECT YEAR('1970-01-01') < YEAR('2027-01-01') => 1

SELECT `DATE '2020-01-01'`, `YEAR(DATE '2020-01-01')` FROM (SELECT DATE '2020-01-01', YEAR(DATE '2020-01-01')) named => 2020-01-01,2020

SET character_set_connection = latin1
UPDATE t SET name = 'Ж' => error 1235
UPDATE t SET name = 'é'
SET NAMES utf8mb4
SELECT DISTINCT name, 'Ж' FROM t => é,Ж

-- The error value of an ENUM and a member '' are both found through an index.
CREATE TABLE states (id INT PRIMARY KEY, plain ENUM('a', 'b'), blank ENUM('a', ''), KEY by_plain (plain), KEY by_blank (blank DESC))
INSERT IGNORE INTO states VALUES (1, 'a', 'a'), (2, 'b', ''), (3, 'invalid', 'invalid')
SELECT id FROM states WHERE plain = '' => 3
SELECT id FROM states WHERE plain IN ('B', 'c') => 2
SELECT id FROM states WHERE blank = '' ORDER BY id => 2 | 3
EXPLAIN SELECT * FROM states WHERE plain = '' !~> full scan
EXPLAIN SELECT * FROM states WHERE blank = '' !~> full scan
