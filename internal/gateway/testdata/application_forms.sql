-- The results are those of MySQL 8.4, except for error 1235.
CREATE TABLE t (id INT PRIMARY KEY, n INT)
INSERT INTO t VALUES (1, 9), (2, 2), (3, 7)
SELECT RAND(42), RAND(n) FROM t => 0.6629110161800972,0.406868412538309 | 0.15164413689788817,0.6555866465490187 | 0.7694876666827943,0.9065021936842261
PREPARE page FROM 'SELECT id FROM t ORDER BY RAND(?) LIMIT 2'
SET @seed = 3
EXECUTE page USING @seed => 3 | 2
EXECUTE page USING @seed => 3 | 2
SELECT id, RAND(3) FROM t ORDER BY n LIMIT 1 => 2,0.9057697559760601
SELECT id, RAND(3) FROM t ORDER BY RAND(3) LIMIT 1 => 3,0.14808605345719125
SELECT id FROM t WHERE RAND(3) < 0.5 AND n < 8 => error 1235
SELECT RAND(4) r FROM t HAVING r < 0.5 => error 1235
SELECT id, r FROM (SELECT id, RAND(3) r FROM t) q WHERE r < 0.5 => error 1235
WITH q AS (SELECT id FROM t WHERE RAND(3) < 0.5) SELECT id FROM q WHERE id > 1 => error 1235
SELECT id, r FROM (SELECT id, RAND(3) r FROM t LIMIT 9) q WHERE r < 0.5 AND id < 3 => 2,0.37307905813034536
CREATE VIEW sample AS SELECT id FROM t WHERE RAND(3) < 0.5
CREATE VIEW draws AS SELECT id, RAND(3) r FROM t
SELECT * FROM sample => 2 | 3
SELECT r FROM draws LIMIT 1 => 0.9057697559760601
SELECT r, r FROM draws => error 1235
SELECT * FROM (SELECT * FROM sample) q WHERE id > 2 => error 1235
SELECT id FROM (SELECT id FROM t WHERE n > 2) q WHERE RAND(3) < 0.5 => error 1235
SELECT id FROM (SELECT id FROM t) q WHERE RAND(3) < 0.5 => 2 | 3
SELECT id FROM (SELECT DISTINCT id FROM t WHERE RAND(3) < 0.5) q WHERE id > 1 => error 1235
SELECT COUNT(*) FROM (SELECT DISTINCT id FROM t WHERE RAND(3) < 0.5) q => 2
SELECT id FROM t WHERE id IN (SELECT id FROM t WHERE RAND(3) < 0.5) => error 1235
SELECT id FROM t WHERE id IN (SELECT id FROM (SELECT id FROM t WHERE RAND(3) < 0.5 LIMIT 9) q) => 2 | 3
SELECT id FROM t WHERE id IN (SELECT id FROM sample) => error 1235
SELECT (SELECT COUNT(*) FROM sample) FROM t => error 1235
SELECT id FROM t WHERE 0.5 > ANY (SELECT r FROM draws) => error 1235
SELECT * FROM draws LIMIT 1 OFFSET 1 => error 1235
SELECT * FROM (SELECT * FROM draws UNION ALL SELECT 9, 0) q WHERE id > 1 => error 1235
SELECT id FROM (SELECT * FROM t ORDER BY n) q WHERE RAND(3) < 0.5 => error 1235
SELECT DISTINCT n FROM t ORDER BY RAND(3) => error 1235
SELECT id FROM (SELECT id FROM t ORDER BY n) q ORDER BY RAND(3) => error 1235
SELECT a.id FROM t a, t b WHERE RAND(2) < 0.6 => error 1235
SELECT a.id FROM t a LEFT JOIN t b ON RAND(2) < 0.6 => error 1235
CREATE TABLE seeded (v DOUBLE DEFAULT (RAND(1))) => error 1235

SELECT REGEXP_REPLACE('007', '^0*', ''), REGEXP_REPLACE('abbc', 'b*', '-'), REGEXP_REPLACE('', 'x*', '-'), REGEXP_REPLACE('abbc', 'b*', '-', 1, 3) => 7,-a--c-,,abb-c
SELECT REGEXP_SUBSTR('aab', '(a*|b)+') => error 1235
SELECT REGEXP_REPLACE('abc', '(.*)', '[$1]'), REGEXP_REPLACE('abc', '(b*)(x)?', '[$2$1$0]') => [abc][],[]a[bb][]c[]
SELECT REGEXP_REPLACE('a,b', '(,?)*b', '[$1]') => error 1235
SELECT REGEXP_SUBSTR('a,b,c', '([^,]*(,|$)){2}'), REGEXP_SUBSTR('a,b,c', '(.*?(,|$)){2}'), REGEXP_SUBSTR('aab', '(a*|b){1,9}') => a,b,,a,b,,aa

SELECT STR_TO_DATE('200442 Monday', '%X%V %W'), STR_TO_DATE('202053 0', '%x%v %w'), STR_TO_DATE('202100 Fri', '%Y%U %a'), STR_TO_DATE('200442 Monday', '%X%v %W') => 2004-10-18,2021-01-03,2021-01-01,NULL

CREATE TABLE documents (id INT PRIMARY KEY, body JSON, label VARCHAR(20) AS (json_value(`body`, _utf8mb4'$' returning char(512))))
INSERT INTO documents (id, body) VALUES (1, '2.5'), (2, '"12"'), (3, '"12x"'), (4, 'true'), (5, '[1]'), (6, '-300'), (7, '""')
CREATE VIEW numbers AS SELECT id, JSON_VALUE(body, '$' RETURNING SIGNED) a, JSON_VALUE(body, '$' RETURNING UNSIGNED) b, JSON_VALUE(body, '$' RETURNING DECIMAL(4,2)) c, JSON_VALUE(body, '$' RETURNING DOUBLE) d FROM documents
SELECT a, b, c, d FROM numbers ORDER BY id => 2,2,2.50,2.5 | 12,12,12.00,12 | NULL,NULL,NULL,NULL | 1,1,1.00,1 | NULL,NULL,NULL,NULL | -300,NULL,NULL,-300 | NULL,NULL,NULL,0
SELECT label FROM documents WHERE id = 3 => 12x
SELECT JSON_VALUE('1.00000000000000000001', '$') => error 1235
SELECT JSON_VALID('1.00000000000000000001') => 1
SELECT JSON_EXTRACT('89014103211118510720', '$.color'), JSON_VALUE('89014103211118510720', '$.color') => NULL,NULL
SELECT JSON_EXTRACT('89014103211118510720', '$[0]') => error 1235

SELECT !EXISTS (SELECT 1), EXISTS (SELECT 1) + 1, 1 = EXISTS (SELECT 1 FROM t WHERE !EXISTS (SELECT 1)) => 0,2,0

CREATE TABLE angles (angle DECIMAL(7,6) CHECK (angle <= PI() AND -PI() < angle))
INSERT INTO angles VALUES (3.141593), (-3.141592)
INSERT INTO angles VALUES (3.141594) => error 3819
INSERT INTO angles VALUES (-3.141593) => error 3819

-- Literals and parameters have the collation of the PREPARE.
SET @lower = 'a' COLLATE utf8mb4_bin, @upper = 'A'
PREPARE comparison FROM 'SELECT ? = ?, ''a'' = ''A'''
EXECUTE comparison USING @lower, @upper => 1,1
SET NAMES utf8mb4 COLLATE utf8mb4_bin
EXECUTE comparison USING @lower, @upper => 1,1
SELECT 'a' = 'A' => 0
