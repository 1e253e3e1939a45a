-- The collation of a column or a variable takes precedence over that of JSON_VALUE.
CREATE TABLE users (id INT PRIMARY KEY, email VARCHAR(40))
CREATE TABLE events (id INT PRIMARY KEY, payload JSON, KEY by_email ((JSON_VALUE(payload, '$.email'))), KEY by_total ((JSON_VALUE(payload, '$.total') + 0)))
INSERT INTO users VALUES (1, 'ann')
INSERT INTO events VALUES (1, '{"email": "Ann", "total": 5}')
SET @email = 'ann'
SELECT COUNT(*) FROM users JOIN events ON email = JSON_VALUE(payload, '$.email') => 1
SELECT id FROM events WHERE JSON_VALUE(payload, '$.email') LIKE @email => 1
SELECT JSON_VALUE(payload, '$.email') IN (email, 'x'), JSON_VALUE(payload, '$.email') IN ('ANN', REVERSE(email)), JSON_VALUE(payload, '$.email') IN ('ANN', 'x') FROM users, events => 1,1,0
SELECT id FROM events FORCE INDEX (by_email) WHERE JSON_VALUE(payload, '$.email') IN ('x', @email) => 1
CREATE TABLE listed (payload JSON, CHECK (FIELD(JSON_VALUE(payload, '$'), 'a', 'b') > 0))
SELECT FIELD(JSON_VALUE(payload, '$.email'), email, 'Ann') FROM users, events => 2
DELETE FROM users WHERE email NOT IN (SELECT JSON_VALUE(payload, '$.email') FROM events)
SELECT id FROM users => 1
SELECT JSON_VALUE(payload, '$.email') = 'ann', COLLATION(COALESCE(JSON_VALUE(payload, '$.email'), payload->>'$.name')) FROM events => 0,utf8mb4_0900_bin
EXPLAIN SELECT * FROM events WHERE JSON_VALUE(payload, '$.email') = 'Ann' ~> by_email
EXPLAIN SELECT * FROM events WHERE JSON_VALUE(payload, '$.total') + 0 = 5 ~> by_total

-- A new definition is rejected if that precedence matters.
CREATE TABLE checked (email VARCHAR(40), payload JSON, CHECK (email = JSON_VALUE(payload, '$'))) => error 1235
CREATE TABLE checked (email VARCHAR(40), payload JSON, CHECK (email = JSON_VALUE(payload, '$') COLLATE utf8mb4_0900_ai_ci), CHECK (JSON_VALUE(payload, '$') IN ('Ann', 'Bob')))
INSERT INTO checked VALUES ('ann', '"Ann"')

-- An existing index keeps its entries, and no query reads it.
SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO'
CREATE TABLE restored (id INT PRIMARY KEY, email VARCHAR(40), payload JSON, UNIQUE KEY by_match ((email = JSON_VALUE(payload, '$'))))
SET sql_mode = DEFAULT
INSERT INTO restored VALUES (1, 'ann', '"Ann"'), (2, 'ann', '"ann"')
SELECT id FROM restored WHERE (email = JSON_VALUE(payload, '$')) = 1 ORDER BY id => 1 | 2

-- A default stores characters that the character set of the other operand lacks, unless its own column lacks them.
CREATE TABLE labels (id INT PRIMARY KEY, code CHAR(9) CHARACTER SET latin1, name CHAR(9) CHARACTER SET utf8mb3, payload JSON, a CHAR(9) DEFAULT (CONCAT(code, JSON_VALUE(payload, '$'))), b CHAR(9) DEFAULT (CONCAT(name, JSON_VALUE(payload, '$'))), is_equal INT DEFAULT ((code = JSON_VALUE(payload, '$'))))
INSERT INTO labels (id, code, name, payload) VALUES (1, '?', 'é', '"😀"'), (2, 'a', 'a', '"A"')
SELECT a, b, is_equal FROM labels ORDER BY id => ?😀,é😀,0 | aA,aA,1
CREATE TABLE narrow_labels (code CHAR(9), payload JSON, a CHAR(9) DEFAULT (CONCAT(code, JSON_VALUE(payload, '$')))) CHARACTER SET latin1
INSERT INTO narrow_labels (code, payload) VALUES ('a', '"😀"') => error 1366

-- A simple CASE, and a list with NULL or another character set, use the collation of the column.
CREATE TABLE choices (id INT PRIMARY KEY, code CHAR(9) CHARACTER SET latin1, name CHAR(9), payload JSON, a INT DEFAULT (CASE JSON_VALUE(payload, '$') WHEN 'x' THEN 1 WHEN name THEN 2 END), b INT DEFAULT ((JSON_VALUE(payload, '$') IN (name, 'x', NULL))), c INT DEFAULT ((JSON_VALUE(payload, '$') IN (code, 'x'))))
INSERT INTO choices (id, code, name, payload) VALUES (1, 'a', 'a', '"A"'), (2, 'a', 'a', '"X"'), (3, 'a', 'a', '"b"')
SELECT a, b, c FROM choices ORDER BY id => 2,1,1 | 1,1,1 | NULL,NULL,0
