CREATE TABLE t (id INT PRIMARY KEY, v INT)
INSERT INTO t VALUES (1, 100)
SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED

-- A row that was locked or written after a savepoint stays locked.
BEGIN
SAVEPOINT outer_block
SAVEPOINT inner_block
SELECT v FROM t WHERE id = 1 FOR UPDATE => 100
ROLLBACK TO inner_block
ROLLBACK TO outer_block
ROLLBACK TO outer_block
b> UPDATE t SET v = v + 50
UPDATE t SET v = 90 WHERE id = 1 => error 1213
BEGIN
SAVEPOINT outer_block
UPDATE t SET v = v + 1
ROLLBACK TO outer_block
b> UPDATE t SET v = v + 50
UPDATE t SET v = 140 WHERE id = 1
COMMIT => error 1213

-- An inserted row does not.
BEGIN
SAVEPOINT outer_block
INSERT INTO t VALUES (2, 0)
UPDATE t SET v = v + 1
ROLLBACK TO outer_block
b> INSERT INTO t VALUES (2, 7)
COMMIT
SELECT id, v FROM t => 1,200 | 2,7
