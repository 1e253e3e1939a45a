-- An update that changes only the spelling of a value is stored, although the collation sees no difference.
CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(9) COLLATE utf8mb4_0900_ai_ci, changed_at DATETIME ON UPDATE CURRENT_TIMESTAMP, document JSON, KEY by_name (name))
CREATE TABLE other (id INT PRIMARY KEY, v INT)
INSERT INTO t VALUES (1, 'rene', NULL, '1'), (2, 'b', NULL, '1')
INSERT INTO other VALUES (1, 0), (2, 0)
UPDATE t SET name = 'René' WHERE id = 1
SELECT ROW_COUNT() => 1
SELECT name, changed_at IS NULL FROM t WHERE id = 1 => René,0
SELECT name FROM t FORCE INDEX (by_name) WHERE name = 'rene' => René
UPDATE t JOIN other USING (id) SET name = UPPER(name)
SELECT ROW_COUNT() => 2
SELECT name FROM t ORDER BY id => RENÉ | B
UPDATE t SET changed_at = NULL
INSERT INTO t (id) VALUES (2) ON DUPLICATE KEY UPDATE name = 'b'
SELECT ROW_COUNT() => 2
SELECT name, changed_at IS NULL FROM t WHERE id = 2 => b,0
UPDATE t SET changed_at = NULL
UPDATE t SET name = name
SELECT ROW_COUNT() => 0
SELECT COUNT(changed_at) FROM t => 0
UPDATE t SET document = '9007199254740992' WHERE id = 1
UPDATE t SET document = '9007199254740993' WHERE id = 1
SELECT document FROM t WHERE id = 1 => 9007199254740993

-- So it is if the planner reorders a join, or turns a subquery into one.
UPDATE t SET changed_at = NULL, name = 'E'
UPDATE t JOIN other ON t.id + 0 = other.v + 1 SET name = 'é' WHERE other.id = 1
SELECT ROW_COUNT() => 1
SELECT name, changed_at IS NULL FROM t ORDER BY id => é,0 | E,1
UPDATE t SET name = 'e' WHERE EXISTS (SELECT 1 FROM other WHERE other.id = 1 AND other.v + 2 = t.id + 0)
UPDATE other RIGHT JOIN t ON other.id = t.id + 5 SET name = 'É' WHERE t.id = 1
SELECT name FROM t FORCE INDEX (by_name) WHERE name = 'e' ORDER BY id => É | e
UPDATE t JOIN other ON t.id + 0 = other.v + 1 SET document = '9007199254740992' WHERE other.id = 1
SELECT document FROM t WHERE id = 1 => 9007199254740992
UPDATE t JOIN other ON t.id + 0 = other.v + 1 SET name = name WHERE other.id = 1
SELECT ROW_COUNT() => 0

-- A row that an update matches conflicts with concurrent writers, even if its value stays the same.
BEGIN
UPDATE other SET v = 0 WHERE id = 1
UPDATE other SET v = 1 WHERE id = 2
b> UPDATE other SET v = 2 WHERE id = 1
COMMIT => error 1213
BEGIN
UPDATE other JOIN t USING (id) SET v = v WHERE id = 1
b> UPDATE other SET v = 3 WHERE id = 1
COMMIT => error 1213
BEGIN
SELECT v FROM other WHERE id = 1 => 3
b> UPDATE other SET v = 4 WHERE id = 1
INSERT INTO other VALUES (1, 0) ON DUPLICATE KEY UPDATE v = 3
COMMIT => error 1213

-- A multi-table UPDATE fails instead of skipping a row that has the hash of another.
CREATE TABLE pairs (head VARBINARY(9), tail VARBINARY(9), v INT, PRIMARY KEY (head, tail))
INSERT INTO pairs VALUES ('a\0', 'b', 0), ('a', '\0b', 0)
UPDATE pairs JOIN other ON other.id = 1 SET pairs.v = 1
SELECT v FROM pairs => 1 | 1
UPDATE pairs SET v = 1
UPDATE pairs JOIN other ON head = 'a' SET pairs.v = pairs.v + 1
SELECT v FROM pairs ORDER BY head => 2 | 1
