CREATE TABLE t (id INT PRIMARY KEY, v INT)
INSERT INTO t VALUES (1, 0)

-- Both holders commit.
BEGIN
SELECT id FROM t WHERE id = 1 FOR SHARE => 1
INSERT INTO t VALUES (2, 2)
b> BEGIN
b> SELECT id FROM t WHERE id = 1 FOR SHARE => 1
b> INSERT INTO t VALUES (3, 3)
b> COMMIT
COMMIT
SELECT id FROM t => 1 | 2 | 3

-- A share is no change of a row that the snapshot has returned.
BEGIN
SELECT v FROM t WHERE id = 1 => 0
b> INSERT INTO t SELECT 4, 4 FROM t WHERE id = 1 FOR SHARE
UPDATE t SET v = 10 WHERE id = 1
COMMIT

-- A holder waits for another one, and then writes the row that it has read by key, or by the same condition.
BEGIN
SELECT v FROM t WHERE id = 1 FOR SHARE => 10
b> BEGIN
b> SELECT v FROM t WHERE id = 1 FOR SHARE => 10
UPDATE t SET v = v + 1 WHERE id = 1 &
b> COMMIT
WAIT
COMMIT
BEGIN
SELECT v FROM t WHERE id < 2 FOR SHARE => 11
b> BEGIN
b> SELECT v FROM t WHERE id = 1 FOR SHARE => 11
UPDATE t SET v = v + 1 WHERE id < 2 &
b> COMMIT
WAIT
COMMIT
SELECT v FROM t WHERE id = 1 => 12
