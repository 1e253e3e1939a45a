CREATE TABLE t (id INT PRIMARY KEY, n INT)
INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)

-- After locking reads only, a locking read sees the newest row.
BEGIN
UPDATE t SET n = n + 1 WHERE id = 1
b> UPDATE t SET n = 10 WHERE id = 2
SELECT n FROM t WHERE id = 2 FOR UPDATE => 10
COMMIT

-- A plain read, or CONSISTENT SNAPSHOT, fixes the snapshot only for plain reads.
BEGIN
SELECT n FROM t WHERE id = 3 => 0
b> UPDATE t SET n = 20 WHERE id IN (2, 3)
SELECT n FROM t WHERE id = 2 FOR UPDATE => 20
SELECT n FROM t WHERE id = 2 => 10
COMMIT
START TRANSACTION WITH CONSISTENT SNAPSHOT
b> UPDATE t SET n = 30 WHERE id = 2
SELECT n FROM t WHERE id = 2 FOR UPDATE => 30
SELECT n FROM t WHERE id = 2 => 20
ROLLBACK

-- An idle transaction loses its turn.
BEGIN
SELECT n FROM t WHERE id = 1 FOR UPDATE => 1
b> UPDATE t SET n = 40 WHERE id = 1
b> UPDATE t SET n = 40 WHERE id = 2
SELECT n FROM t WHERE id = 2 FOR UPDATE => 40
UPDATE t SET n = n + 1 WHERE id = 1 => error 1213
SELECT n FROM t ORDER BY id => 40 | 40 | 20
