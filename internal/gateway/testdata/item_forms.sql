-- The results are those of MySQL 8.4, except for error 1235.
SELECT a, `it's`, c FROM (SELECT 'a' 'b', "it's"  'b' 'c', ('c' 'd')) q => ab,it'sbc,cd
SELECT `a'b`, x FROM (SELECT 'a''b', 'x' /* 'y' */) q => a'b,x
CREATE VIEW joined AS SELECT 'a' 'b'
SELECT a FROM joined => ab
SELECT b FROM JSON_TABLE('["a"]', '$[*]' COLUMNS (b BINARY(3) PATH '$')) q => error 1235
SELECT b = 'A' FROM JSON_TABLE('["a"]', '$[*]' COLUMNS (b BLOB PATH '$')) q => error 1235
SET NAMES utf8mb3 COLLATE utf8mb3_bin
PREPARE compared FROM 'SELECT ? = ?'
SET NAMES utf8mb4
SET @lower = 'é', @upper = 'É'
EXECUTE compared USING @lower, @upper => 0
