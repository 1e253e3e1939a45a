CREATE TABLE t (id INT PRIMARY KEY, k INT, u INT, v INT, padding VARCHAR(999) DEFAULT '', KEY by_k (k), UNIQUE KEY by_u (u))
CREATE TABLE other (id INT PRIMARY KEY, v INT)
INSERT INTO t VALUES (1, 1, 1, 0, REPEAT('p', 900))
INSERT INTO other VALUES (1, 0)

-- Writes find the rows that were inserted, or changed to match, after the snapshot.
START TRANSACTION WITH CONSISTENT SNAPSHOT
b> INSERT INTO t (id, k, u, v) VALUES (2, 2, 2, 0), (3, 3, 3, 0), (4, 4, 4, 0)
b> UPDATE t SET k = 5, v = 5 WHERE id = 1
UPDATE t SET v = v + 1 WHERE id = 2
UPDATE t SET v = v + 1 WHERE v = 5
DELETE FROM t WHERE k = 3
INSERT INTO t (id) VALUES (4) => error 1062
INSERT INTO t (id, u) VALUES (9, 4) => error 1062
-- Every key shows the snapshot with the written rows.
SELECT id, k, v FROM t FORCE INDEX (PRIMARY) ORDER BY id => 1,5,6 | 2,2,1
SELECT id, k FROM t FORCE INDEX (by_k) ORDER BY k => 2,2 | 1,5
SAVEPOINT s
UPDATE t SET k = 7 WHERE id IN (1, 4)
SELECT id, k FROM t FORCE INDEX (by_k) ORDER BY k DESC, id DESC => 4,7 | 1,7 | 2,2
ROLLBACK TO s
SELECT id, k FROM t FORCE INDEX (by_k) ORDER BY k => 2,2 | 1,5
COMMIT
SELECT id, k, v, LENGTH(padding) FROM t FORCE INDEX (by_k) ORDER BY k => 2,2,1,0 | 4,4,0,0 | 1,5,6,900

-- The first plain read takes the snapshot, and a subquery without FOR UPDATE reads it.
BEGIN
UPDATE t SET v = 0 WHERE id = 1
b> UPDATE other SET v = 1
SELECT v FROM other => 1
b> UPDATE other SET v = 2
SELECT v, (SELECT MAX(v) FROM other) FROM other FOR UPDATE => 2,1
COMMIT

-- A lock that a rollback keeps conflicts with the commits since its first read.
BEGIN
SAVEPOINT s
UPDATE t SET v = 1 WHERE id = 2
b> UPDATE t SET v = 2 WHERE id IN (2, 4)
UPDATE other SET v = 3
ROLLBACK TO s
COMMIT => error 1213

-- A statement must not depend on a commit that an earlier one has missed.
BEGIN
INSERT INTO other SELECT id, v FROM t WHERE v = 2
b> INSERT INTO t (id, v) VALUES (5, 2)
DELETE FROM t WHERE v BETWEEN 2 AND 3
COMMIT => error 1213
BEGIN
DELETE FROM t WHERE k = 8
b> BEGIN
b> SELECT v FROM other WHERE id = 1 FOR SHARE => 2
b> INSERT INTO t (id, k) VALUES (6, 8)
b> COMMIT
DELETE FROM other WHERE id = 1
COMMIT => error 1213

-- Rows that do not match, also for an earlier value of a cached plan, and rows after a LIMIT do not conflict.
BEGIN
UPDATE t SET v = 21 WHERE v IN (20, 22)
UPDATE t SET v = 31 WHERE v IN (30, 32)
SELECT id FROM t ORDER BY id LIMIT 1 FOR UPDATE => 1
b> INSERT INTO t (id, v) VALUES (7, 40)
b> UPDATE other SET v = v + 1
UPDATE other SET v = v + 1
COMMIT
BEGIN
UPDATE t SET v = 21 WHERE v IN (20, 22)
UPDATE t SET v = 31 WHERE v IN (30, 32)
b> UPDATE t SET v = 20 WHERE id = 7
b> UPDATE other SET v = v + 1
UPDATE other SET v = v + 1
COMMIT => error 1213

-- Of two transactions that find no row and insert one, the second fails.
BEGIN
b> BEGIN
SELECT COUNT(*) FROM t WHERE k = 50 FOR UPDATE => 0
b> SELECT COUNT(*) FROM t WHERE k = 50 FOR UPDATE => 0
INSERT INTO t (id, k) VALUES (50, 50)
b> INSERT INTO t (id, k) VALUES (51, 50)
COMMIT
b> COMMIT => error 1213
BEGIN
UPDATE t SET k = k + 1 WHERE v = 60
b> INSERT INTO t (id, v) SELECT 61, 60 FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM t WHERE v = 60)
INSERT INTO t (id, v) VALUES (60, 60)
COMMIT => error 1213
BEGIN
b> BEGIN
SELECT COUNT(*) FROM t WHERE id = 70 FOR UPDATE => 0
b> SELECT COUNT(*) FROM other WHERE id = 70 FOR UPDATE => 0
INSERT INTO other VALUES (70, 0)
b> INSERT INTO t (id) VALUES (70)
COMMIT
b> COMMIT => error 1213

-- A duplicate that MySQL's locks prevent is a conflict.
BEGIN
SELECT COUNT(*) FROM t WHERE u = 80 FOR UPDATE => 0
b> INSERT INTO t (id, u) VALUES (81, 80)
INSERT INTO t (id, u) VALUES (80, 80) => error 1213
SET TRANSACTION ISOLATION LEVEL READ COMMITTED
BEGIN
UPDATE other SET v = 90 WHERE id = 1
b> UPDATE other SET v = 90 WHERE id = 1
b> INSERT INTO t (id) VALUES (90)
INSERT INTO t (id) VALUES (90) => error 1213

-- A SERIALIZABLE write that has missed a row fails, although it has changed nothing.
SET TRANSACTION ISOLATION LEVEL SERIALIZABLE
BEGIN
SELECT v FROM other WHERE id = 1 => 90
b> INSERT INTO t (id, k) VALUES (100, 100)
DELETE FROM t WHERE k = 100
COMMIT => error 1213

-- A write of a row that a plain read has returned loses no update, unless a locking read has returned it since.
CREATE TABLE jobs (id INT PRIMARY KEY, state INT, name INT UNIQUE, v INT, KEY by_state (state))
INSERT INTO jobs VALUES (1, 0, 1, 100), (2, 0, 2, 100)
BEGIN
SELECT v FROM jobs WHERE id = 1 => 100
b> UPDATE jobs SET v = v + 10 WHERE id = 1
UPDATE jobs SET v = 110 WHERE id = 1
COMMIT => error 1213
BEGIN
SELECT COUNT(*) FROM jobs FORCE INDEX (by_state) WHERE state = 0 => 2
b> UPDATE jobs SET v = v + 10
SELECT state, v FROM jobs WHERE id = 1 FOR UPDATE => 0,120
UPDATE jobs SET v = 121 WHERE id = 1
COMMIT
BEGIN
SELECT COUNT(*) FROM jobs FORCE INDEX (by_state) WHERE state = 0 => 2
b> UPDATE jobs SET v = v + 10
UPDATE jobs SET state = 1 WHERE id = 2
COMMIT => error 1213

-- A repeated condition finds the same rows, as if the other inserts had waited.
BEGIN
SELECT id FROM jobs WHERE state = 0 ORDER BY id FOR UPDATE => 1 | 2
b> INSERT INTO jobs VALUES (3, 0, 3, 0), (4, 4, 4, 0)
INSERT INTO other VALUES (200, 0)
UPDATE jobs SET state = 1 WHERE state = 0
COMMIT
BEGIN
INSERT INTO other SELECT id + 200, v FROM jobs WHERE state = 1
b> INSERT INTO jobs VALUES (5, 1, 5, 0)
DELETE FROM jobs WHERE state = 1
COMMIT
BEGIN
UPDATE jobs SET v = 1 WHERE state = 0
b> INSERT INTO jobs VALUES (6, 4, 6, 0)
UPDATE jobs SET v = 1 WHERE state = 4
COMMIT
SELECT id, state, v FROM jobs ORDER BY id => 3,0,1 | 4,4,1 | 5,1,0 | 6,4,1

-- Columns that a statement has not read, and keys that a hash join has not probed, do not conflict.
BEGIN
INSERT INTO other SELECT 300, state FROM jobs WHERE id = 3
INSERT IGNORE INTO jobs VALUES (9, 0, 3, 0)
b> UPDATE jobs SET v = v + 1
INSERT INTO other SELECT 301, state FROM jobs WHERE id = 4
INSERT IGNORE INTO jobs VALUES (9, 0, 4, 0)
COMMIT
BEGIN
INSERT INTO jobs (id, v) SELECT other.id, other.id FROM other LEFT JOIN jobs ON jobs.v = other.id WHERE jobs.id IS NULL AND other.id >= 300
b> INSERT INTO jobs (id, v) VALUES (10, -1)
COMMIT
BEGIN
INSERT INTO jobs (id, v) SELECT other.id, other.id FROM other LEFT JOIN jobs ON jobs.v = other.id WHERE jobs.id IS NULL AND other.id >= 200
b> INSERT INTO jobs (id, v) VALUES (11, 201)
COMMIT => error 1213
BEGIN
INSERT INTO jobs (id, v) SELECT id, id FROM other WHERE id = 200 AND id NOT IN (SELECT v FROM jobs)
b> INSERT INTO jobs (id, v) VALUES (14, -2)
COMMIT
BEGIN
INSERT INTO jobs (id, v) SELECT id, id FROM other WHERE id = 202 AND id NOT IN (SELECT v FROM jobs)
b> INSERT INTO jobs (id, v) VALUES (15, 202)
COMMIT => error 1213

-- A stored NULL changes NOT IN for every probe, and any stored row may change it for a probe with a NULL.
CREATE TABLE listed (id INT PRIMARY KEY, a INT, b INT)
INSERT INTO listed VALUES (1, 1, 1)
BEGIN
INSERT INTO listed SELECT 2, 2, 2 FROM other WHERE id = 300 AND (id, NULLIF(id, 300)) NOT IN (SELECT a, b FROM listed)
b> INSERT INTO listed VALUES (3, 300, 3)
COMMIT => error 1213
BEGIN
INSERT INTO listed SELECT 2, 2, id FROM other WHERE id = 300 AND id NOT IN (SELECT b FROM listed)
b> INSERT INTO listed VALUES (4, 4, NULL)
COMMIT => error 1213

-- The target of a join that matches nothing has gaps too.
BEGIN
UPDATE jobs JOIN (SELECT 0 AS zero) AS constants ON v = zero SET v = 1 WHERE state = 7
b> INSERT INTO jobs (id, state, v) VALUES (12, 7, 0)
INSERT INTO jobs (id, state, v) VALUES (13, 7, 0)
COMMIT => error 1213

-- An index and its table agree on a row whose lock is lost.
BEGIN
SELECT state FROM jobs WHERE id = 3 FOR UPDATE => 0
b> UPDATE jobs SET state = 8 WHERE id = 3
SELECT id, v FROM jobs FORCE INDEX (by_state) WHERE state = 8 FOR UPDATE => 3,2
COMMIT => error 1213

-- Nor is a row lost that a plain read has found absent, or that a locking read has only passed.
BEGIN
SELECT COUNT(*) FROM jobs WHERE id = 20 => 0
b> INSERT INTO jobs VALUES (20, 20, 20, 50)
REPLACE INTO jobs VALUES (20, 20, 20, 10)
COMMIT => error 1213
BEGIN
SELECT COUNT(*) FROM jobs WHERE name = 21 => 0
b> INSERT INTO jobs VALUES (21, 20, 21, 50)
INSERT INTO jobs VALUES (22, 20, 21, 10) ON DUPLICATE KEY UPDATE v = 10
COMMIT => error 1213
BEGIN
SELECT v FROM jobs WHERE id = 20 => 50
b> UPDATE jobs SET v = 60 WHERE id = 20
SET @latest = (SELECT v FROM jobs WHERE id = 20)
SELECT id, @latest FROM jobs WHERE v = 50 FOR UPDATE => 21,60
UPDATE jobs SET v = 51 WHERE id = 20
COMMIT => error 1213

-- A repeated condition finds a new row if the snapshot has shown that, or if it first matched nothing.
BEGIN
UPDATE jobs SET v = 0 WHERE state = 20
b> INSERT INTO jobs VALUES (23, 20, 23, 0)
SELECT COUNT(*) FROM jobs WHERE state = 20 => 3
DELETE FROM jobs WHERE state = 20
SELECT ROW_COUNT() => 3
DELETE FROM jobs WHERE v = 24
b> INSERT INTO jobs VALUES (24, 24, 24, 24)
DELETE FROM jobs WHERE v = 24
SELECT ROW_COUNT() => 1
ROLLBACK
