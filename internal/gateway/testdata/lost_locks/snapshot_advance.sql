CREATE TABLE t (id INT PRIMARY KEY, v INT, KEY by_v (v))
INSERT INTO t VALUES (1, 100), (2, 100), (3, 100)
SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED

-- Reading a changed row again, together with another one, does not hide the conflict.
BEGIN
SELECT v FROM t WHERE id IN (1, 2) FOR UPDATE => 100 | 100
b> UPDATE t SET v = v + 50 WHERE id IN (1, 3)
SELECT v FROM t WHERE id = 1 => 150
SELECT v FROM t WHERE id IN (1, 2) => 150 | 100
UPDATE t SET v = v + 1 WHERE id = 3
UPDATE t SET v = 90 WHERE id = 1 => error 1213
BEGIN
SELECT COUNT(*) FROM t WHERE id IN (1, 2) FOR UPDATE => 2
b> UPDATE t SET v = v + 50 WHERE id IN (1, 3)
UPDATE t SET v = v + (SELECT total FROM (SELECT SUM(v) AS total FROM t WHERE id IN (1, 2)) AS sums) WHERE id = 1 => error 1213
SELECT id, v FROM t FORCE INDEX (by_v) ORDER BY v, id => 2,100 | 1,200 | 3,200

-- Another transaction's FOR UPDATE is a conflict, although it changes no value.
SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ
BEGIN
SELECT id FROM t WHERE id = 1 FOR UPDATE => 1
b> BEGIN
b> SELECT id FROM t WHERE id = 1 FOR UPDATE => 1
b> UPDATE t SET v = 0 WHERE id = 3
b> COMMIT
UPDATE t SET v = v + 1 WHERE id = 3
COMMIT => error 1213
