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

-- A lookup join keeps the order of its outer table's key, but only the sort can break ties by an inner column.
EXPLAIN SELECT c.id, p.next_id FROM children c LEFT JOIN parents p ON p.id = c.parent_id ORDER BY c.id DESC LIMIT 2 !~> Sort|TopN
SELECT c.id, p.next_id FROM children c LEFT JOIN parents p ON p.id = c.parent_id ORDER BY c.id DESC LIMIT 2 => 399,398 | 398,398
SELECT c.id FROM children c JOIN parents p ON p.id = c.parent_id WHERE p.next_id < 100 AND p.id <> 49 ORDER BY c.id DESC LIMIT 2 => 97 | 96
SELECT p.id, c.id FROM parents p JOIN children c ON c.parent_id = p.id WHERE p.id > 100 ORDER BY p.id DESC, c.id DESC LIMIT 3 => 199,399 | 199,398 | 198,397
SELECT p.id, q.id FROM parents p JOIN parents q ON q.id = 399 - p.id WHERE p.id < 3 ORDER BY q.id LIMIT 2 => 2,397 | 1,398

-- An uncorrelated subquery supplies the values of a lookup.
EXPLAIN SELECT id FROM children WHERE parent_id IN (SELECT next_id FROM parents WHERE id < 16) ~> lookup of children.parent_id
SELECT COUNT(*), MAX(id) FROM children WHERE parent_id IN (SELECT next_id FROM parents WHERE id < 16) AND amount > 0 => 55,61
SELECT c.id FROM children c WHERE c.parent_id = (SELECT next_id FROM parents WHERE id = 20) ORDER BY id DESC LIMIT 1 => 81
SELECT id FROM children WHERE parent_id = (SELECT next_id FROM parents WHERE id = 5) =>
SELECT id FROM children WHERE parent_id = (SELECT next_id FROM parents WHERE id < 2) ~> more than 1 row
SELECT id FROM children WHERE parent_id IN (SELECT id FROM parents WHERE id < 0) =>
UPDATE children SET amount = 0 WHERE parent_id IN (SELECT id FROM parents WHERE id IN (30, 31))
DELETE FROM children WHERE id IN (SELECT id FROM (SELECT id FROM children ORDER BY id LIMIT 10) AS oldest)
SELECT COUNT(*), SUM(amount) FROM children => 390,79509

-- An aggregate that fails ends its statement, however many rows are left to read.
SELECT p.id % 2, SUM(SLEEP(0.2) + 9223372036854775807 + p.id + 1) FROM parents p, children c GROUP BY 1 => error 1690
