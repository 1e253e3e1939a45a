-- A lookup join reads its inner rows for a batch of outer rows at once. Parent 0 has more children than a batch keeps.
CREATE TABLE parents (id INT PRIMARY KEY, next_id INT)
CREATE TABLE children (id INT PRIMARY KEY, parent_id INT, amount INT, KEY (parent_id))
CREATE TABLE pairs (parent_id INT, n INT, amount INT, PRIMARY KEY (parent_id, n))
INSERT INTO parents WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 399) SELECT i, NULLIF(2 * i, 10) FROM n
INSERT INTO children SELECT id, IF(id < 50, 0, id DIV 2), id FROM parents
INSERT INTO pairs SELECT parent_id, id, amount FROM children
EXPLAIN SELECT SUM(c.amount) FROM parents p JOIN children c ON c.parent_id = p.id WHERE p.id >= 0 ~> LookupJoin
SELECT COUNT(*), SUM(c.amount) FROM parents p JOIN children c ON c.parent_id = p.id WHERE p.id >= 0 => 400,79800
SELECT COUNT(*), SUM(c.id) FROM parents p LEFT JOIN children c ON c.parent_id = p.id WHERE p.id >= 0 => 624,79800
SELECT COUNT(*), SUM(c.amount) FROM parents p JOIN pairs c ON c.parent_id = p.id WHERE p.id >= 0 => 400,79800
SELECT COUNT(*), COUNT(q.id), SUM(q.id) FROM parents p LEFT JOIN parents q ON q.id = p.next_id WHERE p.id >= 0 => 400,199,39790
SELECT COUNT(*) FROM parents p WHERE p.id >= 0 AND EXISTS (SELECT 1 FROM children c WHERE c.parent_id = p.id) => 176
SELECT COUNT(*), SUM(c.amount) FROM parents p JOIN parents q ON q.id = p.next_id JOIN children c ON c.parent_id = q.id WHERE p.id >= 0 => 224,40288
SELECT (SELECT SUM(c.amount) FROM parents p JOIN children c ON c.parent_id = p.id + o.id WHERE p.id BETWEEN 30 AND 31) FROM parents o WHERE o.id < 2 => 246 | 254

-- The batch sees the transaction's writes.
BEGIN
DELETE FROM children WHERE id = 60
UPDATE children SET amount = 1000 WHERE id = 61
INSERT INTO children VALUES (1000, 31, 5)
SELECT c.id, c.amount FROM parents p JOIN children c ON c.parent_id = p.id WHERE p.id BETWEEN 30 AND 31 ORDER BY 1 => 61,1000 | 62,62 | 63,63 | 1000,5
ROLLBACK
