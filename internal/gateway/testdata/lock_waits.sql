CREATE TABLE t (id INT PRIMARY KEY, v INT, u INT, KEY by_v (v), UNIQUE KEY by_u (u))
CREATE TABLE other (id INT PRIMARY KEY, v INT)
INSERT INTO t VALUES (1, 0, 1), (2, 0, 2), (3, 0, 3)
INSERT INTO other VALUES (1, 0), (2, 0)

-- A write waits for the holder and then uses its row, whether it finds that by key, by an index or by a scan.
BEGIN
UPDATE t SET v = 1 WHERE id = 1
b> UPDATE t SET v = v + 10 WHERE id = 1 &
COMMIT
b> WAIT
BEGIN
UPDATE t SET v = v + 1 WHERE u = 1
b> UPDATE t SET v = v + 10 &
COMMIT
b> WAIT
BEGIN
UPDATE t SET v = v + 1 WHERE v + 0 > 10
b> BEGIN
b> SELECT v FROM t WHERE u = 1 FOR UPDATE &
COMMIT
b> WAIT => 23
b> COMMIT

-- A row cannot move while it is locked.
BEGIN
UPDATE other SET v = 7 WHERE id = 1
b> UPDATE other SET id = id + 10 &
SELECT id FROM other ORDER BY id FOR UPDATE => 1 | 2
COMMIT
b> WAIT
UPDATE other SET id = id - 10

-- An insert waits for another one of its primary key or unique value.
BEGIN
INSERT INTO t VALUES (4, 0, 4)
b> BEGIN
b> INSERT INTO t VALUES (5, 0, 4) &
COMMIT
b> WAIT => error 1062
BEGIN
DELETE FROM t WHERE id = 4
b> INSERT INTO t VALUES (4, 0, 40) &
COMMIT
b> WAIT
INSERT INTO t VALUES (6, 0, 40) &
b> ROLLBACK
WAIT
DELETE FROM t WHERE id = 6

-- A timeout fails only its statement, and ends the wait.
BEGIN
SELECT id FROM t WHERE id = 1 FOR UPDATE => 1
INSERT INTO t VALUES (7, 0, 70)
b> SELECT @@innodb_lock_wait_timeout => 50
b> SET innodb_lock_wait_timeout = 1
b> UPDATE t SET v = 5 WHERE id = 1 => error 1205
b> INSERT INTO t (id) SELECT id + 100 FROM t WHERE id = 1 FOR SHARE => error 1205
-- The statement waits for the timeout only once.
b> SET innodb_lock_wait_timeout = 3, @start_time = NOW(6)
b> UPDATE t SET v = 5 => error 1205
b> SELECT TIMESTAMPDIFF(SECOND, @start_time, NOW(6)) < 6 => 1
b> SET innodb_lock_wait_timeout = 2, @start_time = NOW(6)
c> SET innodb_lock_wait_timeout = 2
c> INSERT INTO t VALUES (8, 0, 70) &
b> INSERT INTO t VALUES (8, 0, 70) => error 1205
b> SELECT TIMESTAMPDIFF(SECOND, @start_time, NOW(6)) < 4 => 1
c> WAIT => error 1205
DELETE FROM t WHERE id = 7
b> SET innodb_lock_wait_timeout = 1
b> BEGIN
b> UPDATE t SET v = 5 WHERE id = 2
b> UPDATE t SET v = 5 WHERE id = 1 ~> 1205.*Lock wait timeout exceeded
b> SET innodb_lock_wait_timeout = DEFAULT
COMMIT
SELECT id FROM t WHERE id = 1 FOR UPDATE NOWAIT => 1
b> COMMIT
SELECT v FROM t ORDER BY id => 23 | 5 | 10

-- The smaller transaction of a deadlock is rolled back, even if the other one closes the cycle.
BEGIN
UPDATE t SET v = 0 WHERE id IN (1, 2, 3)
b> BEGIN
b> UPDATE other SET v = 100 WHERE id = 1
b> UPDATE t SET v = 100 WHERE id = 1 &
UPDATE other SET v = v + 1 WHERE id = 1
b> WAIT ~> 1213.*Deadlock found
COMMIT
SELECT v FROM other WHERE id = 1 => 8

-- An autocommit statement yields in a deadlock, and no client gets an error.
BEGIN
UPDATE t SET v = v + 1 WHERE id = 3
b> UPDATE t SET v = v + 10 &
UPDATE t SET v = v + 1 WHERE id = 1
COMMIT
b> WAIT
SELECT v FROM t ORDER BY id => 11 | 10 | 11

-- NOWAIT, SKIP LOCKED and OF
BEGIN
SELECT id FROM t WHERE v = 11 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED => 1
b> SELECT id FROM t WHERE id = 1 FOR UPDATE NOWAIT => error 3572
b> SELECT id FROM t FOR SHARE NOWAIT => error 3572
b> SELECT id FROM t WHERE id IN (1, 2) FOR SHARE SKIP LOCKED => 2
b> BEGIN
b> SELECT id FROM t WHERE v + 0 = 11 ORDER BY id LIMIT 1 FOR UPDATE SKIP LOCKED => 3
b> SELECT id FROM t WHERE u = 1 FOR UPDATE NOWAIT => error 3572
b> SELECT o.id FROM t JOIN other AS o ON o.id = t.id WHERE t.id = 1 FOR UPDATE OF o NOWAIT => 1
b> SELECT o.id FROM t JOIN other AS o ON o.id = t.id WHERE t.id = 1 FOR SHARE OF t NOWAIT => error 3572
b> SELECT id FROM other AS o FOR UPDATE OF other => error 3568
SELECT id FROM t ORDER BY id FOR UPDATE SKIP LOCKED => 1 | 2
SELECT id FROM other ORDER BY id FOR UPDATE SKIP LOCKED => 2
COMMIT
b> COMMIT

-- Shared locks exclude only writers, and their holders all commit.
BEGIN
SELECT v FROM t WHERE id = 1 FOR SHARE => 11
INSERT INTO other VALUES (3, 0)
b> BEGIN
b> SELECT v FROM t WHERE id = 1 LOCK IN SHARE MODE => 11
b> INSERT INTO other VALUES (4, 0)
b> COMMIT
b> INSERT INTO other SELECT 5, v FROM t WHERE id = 1 FOR SHARE
b> UPDATE t SET v = v * 2 WHERE id = 1 &
UPDATE t SET v = v + 1 WHERE id = 1
COMMIT
b> WAIT
SELECT v, (SELECT COUNT(*) FROM other) FROM t WHERE id = 1 => 24,5

-- Two holders that both write deadlock.
BEGIN
SELECT v FROM t WHERE id = 1 FOR SHARE => 24
b> BEGIN
b> SELECT v FROM t WHERE id = 1 FOR SHARE => 24
UPDATE t SET v = 1 WHERE id = 1 &
b> UPDATE t SET v = 2 WHERE id = 1 => error 1213
WAIT
COMMIT

-- An insert that fails or is undone keeps no lock. Nor does READ COMMITTED for a row that does not match.
BEGIN
INSERT INTO t VALUES (8, 0, 1) => error 1062
SAVEPOINT s
INSERT INTO t VALUES (9, 0, 9)
ROLLBACK TO s
b> INSERT INTO t VALUES (8, 0, 9), (9, 0, 8)
COMMIT
SET TRANSACTION ISOLATION LEVEL READ COMMITTED
BEGIN
SELECT id FROM t WHERE u + 0 = 9 FOR UPDATE => 8
DELETE FROM t WHERE id IN (9, 10) AND v = 5
b> REPLACE INTO t VALUES (9, 1, 8), (10, 1, 10)
COMMIT
