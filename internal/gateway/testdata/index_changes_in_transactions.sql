-- Session b changes indexes while session a has an open transaction that has not written the table.
CREATE TABLE other (id INT PRIMARY KEY)
CREATE TABLE t (id INT PRIMARY KEY, code INT, n INT)
INSERT INTO t VALUES (1, 10, 0), (2, 10, 0), (3, 30, 0)
PREPARE find FROM 'SELECT id FROM t WHERE code = 10'

-- The snapshot is older than a unique index, and has a duplicate.
BEGIN
SELECT * FROM other
b> DELETE FROM t WHERE id = 2
b> CREATE UNIQUE INDEX by_code ON t (code)
EXECUTE find => 1 | 2
SELECT id FROM t FORCE INDEX (by_code) WHERE code = 10 => 1 | 2
EXPLAIN PLAN SELECT id FROM t WHERE code = 10 !~> by_code
EXPLAIN PLAN SELECT id FROM t WHERE code = 10 FOR UPDATE !~> by_code
SELECT DISTINCT code FROM t ORDER BY code => 10 | 30
INSERT INTO t VALUES (4, 30, 0) => error 1062
INSERT INTO t VALUES (4, 30, 0) ON DUPLICATE KEY UPDATE n = 7
UPDATE t SET code = 31 WHERE code = 30
EXECUTE find => 1 | 2
COMMIT
SELECT id, code, n FROM t FORCE INDEX (by_code) => 1,10,0 | 3,31,7
EXECUTE find => 1

-- A reader keeps a dropped index. After its first write, the hint has no effect.
BEGIN
SELECT id FROM t FORCE INDEX (by_code) WHERE code = 10 => 1
b> DROP INDEX by_code ON t
b> INSERT INTO t VALUES (5, 10, 0)
EXECUTE find => 1
EXPLAIN PLAN SELECT id FROM t WHERE code = 10 ~> by_code
SELECT COUNT(*) FROM information_schema.columns, t WHERE table_schema = DATABASE() AND table_name = 'other' => 2
INSERT INTO other VALUES (1)
SELECT id FROM t WHERE id = (SELECT MIN(id) FROM t) FOR UPDATE => 1
INSERT INTO t VALUES (6, 10, 0)
SELECT id FROM t FORCE INDEX (by_code) WHERE code = 10 => 1 | 6
COMMIT
SELECT id FROM t FORCE INDEX (by_code) WHERE code = 10 => error 1176

-- A reader of the table itself maintains a newer index.
BEGIN
EXECUTE find => 1 | 5 | 6
b> CREATE INDEX by_code ON t (code)
UPDATE t SET code = 60 WHERE id = 6
COMMIT
SELECT id FROM t FORCE INDEX (by_code) => 1 | 5 | 3 | 6

-- Each statement under READ COMMITTED has the current indexes.
SET TRANSACTION ISOLATION LEVEL READ COMMITTED
BEGIN
INSERT INTO other VALUES (2)
SELECT id FROM t FORCE INDEX (by_code) WHERE code = 10 => 1 | 5
b> DROP INDEX by_code ON t
b> UPDATE t SET code = 50 WHERE id = 5
SELECT id FROM t FORCE INDEX (by_code) WHERE code = 10 => 1
COMMIT

-- The ingest of a new index is no commit at the guard of a unique value.
CREATE TABLE source (id INT PRIMARY KEY)
BEGIN
INSERT INTO other SELECT 10 + COUNT(*) FROM source
b> INSERT INTO source VALUES (1)
b> CREATE UNIQUE INDEX by_code ON t (code)
INSERT INTO t VALUES (2, 20, 0)
COMMIT

-- A locking read uses a replacement, because a scan would lock every row.
BEGIN
UPDATE other SET id = 0 WHERE id > 100
b> ALTER TABLE t DROP INDEX by_code, ADD INDEX by_code (code, n)
SELECT id FROM t WHERE code = 20 FOR UPDATE => 2
b> UPDATE t SET n = 2 WHERE id = 1
COMMIT
DROP INDEX by_code ON t

-- A SERIALIZABLE write reads its snapshot, at which the new index is empty.
SET SESSION TRANSACTION ISOLATION LEVEL SERIALIZABLE
BEGIN
SELECT * FROM other
b> CREATE UNIQUE INDEX by_code ON t (code)
INSERT INTO t VALUES (7, 50, 0) => error 1062
INSERT INTO t VALUES (7, 70, 0)
UPDATE t SET n = 1 WHERE code = 50
COMMIT
SELECT id, n FROM t FORCE INDEX (by_code) WHERE code >= 50 => 5,1 | 6,0 | 7,0
DROP INDEX by_code ON t
BEGIN
SELECT * FROM other
b> INSERT INTO t VALUES (8, 80, 0)
b> CREATE UNIQUE INDEX by_code ON t (code)
INSERT INTO t VALUES (9, 80, 0) => error 1213
