-- The results are those of MySQL 8.4, except for error 1235.
CREATE TABLE chain (id INT PRIMARY KEY, parent_id INT, FOREIGN KEY (parent_id) REFERENCES chain (id) ON DELETE SET NULL)
INSERT INTO chain VALUES (1, NULL), (2, 1), (3, 2), (4, 3), (5, 4), (6, 5), (7, 6)
DELETE FROM chain WHERE parent_id IS NOT NULL => error 1235
DELETE FROM chain WHERE parent_id IS NULL => error 1235
DELETE FROM chain WHERE parent_id IN (SELECT 1 UNION SELECT 2) => error 1235
DELETE FROM chain WHERE parent_id = 1
DELETE FROM chain WHERE parent_id IN (SELECT 3)
DELETE FROM chain WHERE id IN (5, 6)
SELECT * FROM chain ORDER BY id => 1,NULL | 3,NULL | 7,NULL
CREATE TABLE forest (id INT PRIMARY KEY, parent_id INT, weight INT, FOREIGN KEY (parent_id) REFERENCES forest (id) ON DELETE CASCADE)
INSERT INTO forest VALUES (1, NULL, 0), (2, 1, 0), (3, NULL, 0), (4, NULL, 0), (5, NULL, 0), (6, NULL, 0), (7, 6, 0), (8, NULL, 0)
PREPARE deletion FROM 'DELETE FROM forest ORDER BY id LIMIT 2'
EXECUTE deletion
EXECUTE deletion
SELECT id FROM forest ORDER BY id => 6 | 7 | 8
DELETE FROM forest ORDER BY weight, id LIMIT 2
SELECT id FROM forest => 8
CREATE TABLE nodes (id INT PRIMARY KEY, parent_id INT, weight INT, FOREIGN KEY (parent_id) REFERENCES nodes (id) ON DELETE SET NULL)
INSERT INTO nodes VALUES (1, NULL, 0), (2, NULL, 0), (3, 1, 0), (4, 3, 0), (5, NULL, 0), (6, 5, 0), (7, 6, 0)
DELETE FROM nodes WHERE parent_id IS NULL OR id IN (SELECT id + 100 FROM forest) => error 1235
DELETE FROM nodes WHERE parent_id IS NULL OR RAND() < 0 => error 1235
DELETE FROM nodes WHERE parent_id IS NULL ORDER BY id LIMIT 3 => error 1235
DELETE FROM nodes WHERE parent_id IS NULL AND weight = 0 ORDER BY weight => error 1235
DELETE FROM nodes WHERE parent_id IS NULL ORDER BY id LIMIT 2
DELETE FROM nodes WHERE parent_id IS NULL AND EXISTS (SELECT 1 FROM forest WHERE forest.id = nodes.id + 5)
SELECT id FROM nodes ORDER BY id => 4 | 5 | 6 | 7
DELETE FROM nodes WHERE parent_id IS NOT NULL ORDER BY weight, id
SELECT id FROM nodes ORDER BY id => 4 | 5
-- The declared keys decide whether LIMIT skips a row that a cascade has deleted, or stops there.
CREATE TABLE limited (id INT PRIMARY KEY, parent_id INT, shop INT, KEY (shop), FOREIGN KEY (parent_id) REFERENCES limited (id) ON DELETE CASCADE)
INSERT INTO limited WITH RECURSIVE ids (n) AS (SELECT 1 UNION ALL SELECT n + 1 FROM ids WHERE n < 30) SELECT n, IF(n BETWEEN 2 AND 25, 1, NULL), 1 FROM ids
BEGIN
DELETE FROM limited WHERE shop = 1 ORDER BY id LIMIT 3
SELECT ROW_COUNT(), GROUP_CONCAT(id ORDER BY id) FROM limited => 3,28,29,30
ROLLBACK
BEGIN
DELETE FROM limited WHERE shop = 1 ORDER BY shop, id LIMIT 100
SELECT ROW_COUNT(), COUNT(*) FROM limited => 6,0
ROLLBACK
DELETE FROM limited ORDER BY id, shop LIMIT 27
SELECT ROW_COUNT(), GROUP_CONCAT(id ORDER BY id) FROM limited => 1,26,27,28,29,30
