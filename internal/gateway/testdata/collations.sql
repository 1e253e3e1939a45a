-- The default collation ignores case and accents, and counts trailing spaces.
CREATE TABLE people (id INT PRIMARY KEY, name VARCHAR(9), city VARCHAR(9), KEY (name))
SHOW CREATE TABLE people ~> COLLATE=utf8mb4_0900_ai_ci
INSERT INTO people VALUES (1, 'Zoë', 'a,'), (2, 'zoe', 'A,'), (3, 'zoe ', 'b'), (4, NULL, 'b'), (5, '<nil>', 'b')
SELECT id FROM people WHERE name = 'ZOE' => 1 | 2
SELECT DISTINCT name FROM people IGNORE INDEX (name) => Zoë | zoe  | NULL | <nil>
SELECT COUNT(*) FROM (SELECT DISTINCT name FROM people) AS names => 4
SELECT COUNT(DISTINCT name), COUNT(DISTINCT city), COUNT(DISTINCT name, city) FROM people => 3,2,3
SELECT COUNT(DISTINCT a, b) FROM (SELECT 'x,' a, 'y' b UNION ALL SELECT 'x', ',y') AS pairs => 2
SELECT COUNT(*) FROM people GROUP BY name ORDER BY MIN(id) => 2 | 1 | 1 | 1
SELECT (SELECT COUNT(*) FROM (SELECT DISTINCT city FROM people WHERE id <= p.id) AS cities) FROM people p ORDER BY id => 1 | 1 | 2 | 2 | 2
SELECT name FROM people WHERE id = 1 UNION SELECT name FROM people WHERE id = 2 => Zoë
SELECT name FROM people WHERE id = 1 INTERSECT SELECT name FROM people WHERE id = 2 => Zoë
SELECT city FROM people EXCEPT SELECT city FROM people WHERE id = 2 => b
SELECT city FROM people EXCEPT ALL SELECT city FROM people WHERE id IN (2, 3) => A, | b | b
SELECT '' EXCEPT SELECT 'a' FROM people ~> ^ <nil>$
SELECT 1 a UNION SELECT 3 UNION SELECT 2 UNION SELECT 0 ORDER BY a LIMIT 2 OFFSET 1 => 1 | 2

-- A PAD SPACE collation ignores trailing spaces everywhere.
CREATE TABLE l (id INT PRIMARY KEY, a VARCHAR(9), b VARCHAR(9)) COLLATE utf8mb4_general_ci
CREATE TABLE r (id INT PRIMARY KEY, a VARCHAR(9), b VARCHAR(9), KEY (a)) COLLATE utf8mb4_general_ci
INSERT INTO l VALUES (1, 'x', 'X '), (2, 'x  ', 'y'), (3, 'y', NULL)
INSERT INTO r VALUES (1, 'X ', 'x'), (2, 'y ', 'z'), (3, 'z', 'z')
SELECT id FROM l WHERE a = b => 1
SELECT id FROM l WHERE a <> b => 2
SELECT id FROM l WHERE a <=> b => 1
SELECT COUNT(*) FROM l GROUP BY a ORDER BY 1 => 1 | 2
SELECT DISTINCT a FROM l => x | y
SELECT COUNT(DISTINCT a) FROM l => 2
SELECT /*+ JOIN_ORDER(l, r) LOOKUP_JOIN(l, r) */ l.id, r.id FROM l JOIN r ON l.a = r.a ORDER BY 1 => 1,1 | 2,1 | 3,2
EXPLAIN SELECT l.id, r.id FROM l JOIN r ON l.a = r.a WHERE l.id = 2 ~> LookupJoin
SELECT /*+ HASH_JOIN(l, r) */ l.id, r.id FROM l JOIN r ON l.a = r.a ORDER BY 1 => 1,1 | 2,1 | 3,2
SELECT /*+ HASH_JOIN(l, r) */ l.id, r.id FROM l LEFT JOIN r ON l.a = r.a AND l.b = r.b ORDER BY 1 => 1,1 | 2,NULL | 3,NULL
SELECT id FROM l WHERE a IN (SELECT a FROM r) ORDER BY 1 => 1 | 2 | 3
SELECT id FROM r WHERE a NOT IN (SELECT a FROM l) => 3
SELECT (SELECT COUNT(*) FROM l WHERE l.a = r.a) FROM r ORDER BY id => 2 | 1 | 0

-- Times are UTC.
SELECT @@time_zone, TIMESTAMPDIFF(MINUTE, NOW(), UTC_TIMESTAMP()) => +00:00,0
SET time_zone = 'UTC'
SELECT FROM_UNIXTIME(0) ~> ^1970-01-01 00:00:00

-- A function keeps the collation of its arguments, in a query and in an index alike.
CREATE TABLE f (id INT PRIMARY KEY, a VARCHAR(9), b VARCHAR(9), j JSON, KEY k1 ((CONCAT(a, b))), KEY k2 ((LEFT(a, 2))), KEY k3 ((JSON_UNQUOTE(j))), KEY k4 ((HEX(a))))
INSERT INTO f VALUES (1, 'Ab', 'c', '"x"'), (2, 'ab', 'C', '"X"'), (3, 'B', 'a', NULL)
b> SET NAMES utf8mb4
b> SELECT id FROM f FORCE INDEX (k1) WHERE CONCAT(a, b) = 'ABC' => 1 | 2
b> SELECT id FROM f IGNORE INDEX (k1) WHERE CONCAT(a, b) = 'ABC' => 1 | 2
b> SELECT id FROM f FORCE INDEX (k3) WHERE JSON_UNQUOTE(j) = 'x' => 1
b> SELECT id FROM f IGNORE INDEX (k3) WHERE JSON_UNQUOTE(j) = 'x' => 1
EXPLAIN SELECT id FROM f WHERE JSON_UNQUOTE(j) = 'x' ~> k3.*1 key spans
EXPLAIN SELECT id FROM f WHERE CONCAT(a, b) > 'x' ~> k1.*1 key spans
EXPLAIN SELECT id FROM f WHERE HEX(a) = '4a' ~> k4.*1 key spans
SELECT id FROM f WHERE a = 'ab ' COLLATE utf8mb4_bin => 2
EXPLAIN SELECT id FROM f WHERE LEFT(a, 2) = 'AB' ~> k2
SELECT id FROM f WHERE LEFT(a, 2) = 'AB' => 1 | 2
SELECT id FROM f WHERE COALESCE(a, '') IN ('AB', 'z') AND IF(id, a, b) LIKE 'AB%' => 1 | 2
SELECT id FROM f ORDER BY CONCAT(a, ''), id => 1 | 2 | 3
SELECT CONCAT(a, b) AS joined, COUNT(*) FROM f GROUP BY joined ORDER BY joined => Abc,2 | Ba,1
SELECT SUM(a IN ('AB', 'z')), SUM(a LIKE BINARY 'A%') FROM f => 2,1
SELECT a IN ('AB', 'z'), COUNT(*) FROM f GROUP BY a IN ('AB', 'z') HAVING SUM(b IN ('C', 'z')) > 0 => 1,2
SELECT SUM(a = 'X'), SUM(a = b) FROM l => 2,1
SELECT id FROM f WHERE (a, b) = ('AB', 'c') => 1 | 2
SELECT id FROM f WHERE (a, id) IN (('AB', 2), ('b', 3)) => 2 | 3
SELECT id FROM f WHERE (a, id) NOT IN (('AB', 2), ('b', 3)) => 1
SELECT id FROM f WHERE (a, id) <= ('AB', 1) => 1
SELECT id FROM people WHERE (name, id) > ('ZOE', 1) ORDER BY name, id LIMIT 2 => 2 | 3
EXPLAIN SELECT id FROM people WHERE (name, id) > ('ZOE', 1) ORDER BY name, id LIMIT 2 !~> Sort|TopN
SELECT id FROM f WHERE a LIKE BINARY 'A%' => 1

-- IN (SELECT ...) ignores trailing spaces under PAD SPACE, and a recursive UNION compares under the collation.
CREATE TABLE spellings (id INT PRIMARY KEY, padded VARCHAR(9) COLLATE utf8mb4_general_ci, unpadded VARCHAR(9) COLLATE utf8mb4_0900_ai_ci)
INSERT INTO spellings VALUES (1, 'x', 'x'), (2, 'X ', 'X'), (3, 'y', 'x ')
SELECT padded IN (SELECT padded FROM spellings WHERE id = 2), padded NOT IN (SELECT padded FROM spellings WHERE id = 1) FROM spellings ORDER BY id => 1,0 | 1,0 | 0,1
SELECT padded IN (SELECT other.padded FROM spellings other WHERE other.id <> spellings.id) FROM spellings ORDER BY id => 1 | 1 | 0
SELECT (1, padded) IN (SELECT id, padded FROM spellings) FROM spellings WHERE id = 2 => 1
SELECT unpadded IN (SELECT unpadded FROM spellings WHERE id = 3) FROM spellings ORDER BY id => 0 | 0 | 1
WITH RECURSIVE closure (name) AS (SELECT unpadded FROM spellings WHERE id = 1 UNION SELECT unpadded FROM closure, spellings) SELECT COUNT(*) FROM closure => 2
WITH RECURSIVE closure (head, tail) AS (SELECT 'a\0' COLLATE utf8mb4_0900_bin, 'b' COLLATE utf8mb4_0900_bin UNION SELECT 'a', '\0b' FROM closure) SELECT COUNT(*) FROM closure => 2
SELECT (1, unpadded) IN (SELECT id, unpadded FROM spellings) FROM spellings ORDER BY id => 1 | 1 | 0

-- The default collation gives some characters several weights, and others none.
CREATE TABLE streets (id INT PRIMARY KEY, name VARCHAR(9), alias VARCHAR(9), KEY (name), KEY (alias(5)))
INSERT INTO streets (id, name) VALUES (1, 'Straße'), (2, 'STRASSE'), (3, 'strast'), (4, CONCAT('e', CONVERT(X'CC81' USING utf8mb4))), (5, 'Æ')
UPDATE streets SET alias = name
SELECT 'a' = 'A', 'ß' = 'ss', 'ß' < 'st', 'ß' LIKE 'ss', 'ß' = 'ss' COLLATE utf8mb4_0900_bin, 'a' = 'a ', 'a' IN ('A', 'b') => 1,1,1,0,0,0,1
SELECT id FROM streets FORCE INDEX (name) WHERE name IN ('strasse', 'É', 'ae') ORDER BY id => 1 | 2 | 4 | 5
SELECT id FROM streets FORCE INDEX (alias) WHERE alias = 'straße' ORDER BY id => 1 | 2
SELECT id FROM streets IGNORE INDEX (name) WHERE name = 'straße' => 1 | 2
SELECT id FROM streets FORCE INDEX (name) WHERE name LIKE 'straß%' => 1
SELECT id FROM streets FORCE INDEX (name) WHERE name LIKE 'stras%' => 2 | 3
EXPLAIN SELECT id FROM streets WHERE name LIKE 'stras%' ~> 1 key spans
SELECT id FROM streets ORDER BY alias DESC, id => 3 | 1 | 2 | 4 | 5
SELECT MAX(name), MAX(alias), COUNT(DISTINCT alias), GROUP_CONCAT(id ORDER BY alias, id) FROM streets => strast,strast,4,5,4,1,2,3
SELECT RANK() OVER (ORDER BY alias), MAX(alias) OVER () FROM streets WHERE id < 4 ORDER BY id => 1,strast | 1,strast | 3,strast
SELECT alias FROM streets WHERE id = 3 UNION SELECT alias FROM streets WHERE id < 3 ORDER BY alias => Straße | strast
SELECT /*+ HASH_JOIN(x, y) */ COUNT(*) FROM streets x JOIN streets y ON x.alias = y.alias => 7
SELECT /*+ LOOKUP_JOIN(x, y) */ COUNT(*) FROM streets x JOIN streets y ON x.alias = y.name => 7
SELECT alias IN (SELECT alias FROM streets WHERE id = 2) FROM streets WHERE id = 1 => 1
SELECT id FROM streets WHERE name IN (SELECT alias FROM streets WHERE id = 2) => 1 | 2
SELECT MIN(name), MAX(name) FROM streets => Æ,strast
CREATE UNIQUE INDEX one_name ON streets (name) => error 1062
CREATE TABLE words (word VARCHAR(9) PRIMARY KEY)
INSERT INTO words VALUES ('Maße')
INSERT INTO words VALUES ('Masse') => error 1062
SELECT word FROM words WHERE word = 'masse' => Maße
CREATE INDEX by_hex ON words ((HEX(word)))
SELECT word FROM words FORCE INDEX (by_hex) WHERE HEX(word) = '4d61c39f65' => Maße
SELECT word FROM words IGNORE INDEX (by_hex) WHERE HEX(word) = '4d61c39f65' => Maße

-- A collation has the case mappings of its Unicode version.
SELECT UPPER('ა'), UPPER('ƀ'), UPPER('ƀ' COLLATE utf8mb4_general_ci) => ა,Ƀ,ƀ
SELECT LOCATE('é', CONCAT('e', _utf8mb4 x'cc81')), FIND_IN_SET(_utf8mb4 x'01', 'a,') => 1,0
