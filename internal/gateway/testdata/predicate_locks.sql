-- Under REPEATABLE READ, two transactions conflict if each adds a row to the result of its locking read for the same values.
CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, owner INT, n INT, name VARCHAR(20), code CHAR(36) COLLATE utf8mb4_general_ci, document JSON, KEY by_owner (owner, n), KEY by_square ((n * n)))
INSERT INTO t (id, owner, n) VALUES (-1, 0, 0), (-2, 0, 0)

-- FOR UPDATE finds no row.
BEGIN
b> BEGIN
SELECT COUNT(*) FROM t WHERE owner = 1 FOR UPDATE => 0
b> SELECT COUNT(*) FROM t WHERE owner = 1 FOR UPDATE => 0
INSERT INTO t (owner, n) VALUES (1, 1)
b> INSERT INTO t (owner, n) VALUES (1, 2)
b> COMMIT
COMMIT => error 1213
SELECT n FROM t WHERE owner = 1 => 2

-- Other values in the same gap do not conflict.
BEGIN
b> BEGIN
SELECT COUNT(*) FROM t WHERE owner = 2 FOR UPDATE => 0
b> SELECT COUNT(*) FROM t WHERE owner = 3 FOR UPDATE => 0
INSERT INTO t (owner, n) VALUES (2, 1)
b> INSERT INTO t (owner, n) VALUES (3, 1)
b> COMMIT
COMMIT

-- The first number of a sequence.
BEGIN
b> BEGIN
SELECT COALESCE(MAX(n), 0) + 1 FROM t WHERE owner = 4 FOR UPDATE => 1
b> SELECT COALESCE(MAX(n), 0) + 1 FROM t WHERE owner = 4 FOR UPDATE => 1
INSERT INTO t (owner, n) VALUES (4, 1)
b> INSERT INTO t (owner, n) VALUES (4, 1)
b> COMMIT
COMMIT => error 1213

-- A later number, without a locking clause.
BEGIN
b> BEGIN
INSERT INTO t (owner, n) SELECT 4, MAX(n) + 1 FROM t WHERE owner = 4
b> INSERT INTO t (owner, n) SELECT 4, MAX(n) + 1 FROM t WHERE owner = 4
b> COMMIT
COMMIT => error 1213
SELECT n FROM t WHERE owner = 4 ORDER BY n => 1 | 2

-- Overlapping intervals.
BEGIN
b> BEGIN
SELECT COUNT(*) FROM t WHERE owner = 5 AND n BETWEEN 1 AND 5 FOR UPDATE => 0
b> SELECT COUNT(*) FROM t WHERE owner = 5 AND n BETWEEN 3 AND 8 FOR UPDATE => 0
INSERT INTO t (owner, n) VALUES (5, 4)
b> INSERT INTO t (owner, n) VALUES (5, 5)
b> COMMIT
COMMIT => error 1213

-- Different values of one list.
BEGIN
b> BEGIN
SELECT COUNT(*) FROM t WHERE owner IN (6, 7) FOR UPDATE => 0
b> SELECT COUNT(*) FROM t WHERE owner IN (6, 7) FOR UPDATE => 0
INSERT INTO t (owner, n) VALUES (6, 1)
b> INSERT INTO t (owner, n) VALUES (7, 1)
b> COMMIT
COMMIT => error 1213

-- Updates move different rows into the result.
BEGIN
b> BEGIN
SELECT COUNT(*) FROM t WHERE owner = 8 FOR UPDATE => 0
b> SELECT COUNT(*) FROM t WHERE owner = 8 FOR UPDATE => 0
UPDATE t SET owner = 8 WHERE id = -1
b> UPDATE t SET owner = 8 WHERE id = -2
b> COMMIT
COMMIT => error 1213

-- Rows outside the result lock no guard.
BEGIN
b> BEGIN
SELECT COUNT(*) FROM t WHERE owner = 9 AND n > 5 FOR UPDATE => 0
b> SELECT COUNT(*) FROM t WHERE owner = 9 AND n > 5 FOR UPDATE => 0
INSERT INTO t (owner, n) VALUES (9, 5)
b> INSERT INTO t (owner, n) VALUES (9, 5)
b> COMMIT
COMMIT

-- A column without an index is compared by its collation.
BEGIN
b> BEGIN
INSERT INTO t (name) SELECT 'x' FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM t WHERE name = 'x')
b> INSERT INTO t (name) SELECT 'X' FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM t WHERE name = 'X')
b> COMMIT
COMMIT => error 1213

-- The same with PAD SPACE.
BEGIN
b> BEGIN
INSERT INTO t (code) SELECT 'x' FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM t WHERE code = 'x')
b> INSERT INTO t (code) SELECT 'X ' FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM t WHERE code = 'X ')
b> COMMIT
COMMIT => error 1213

-- Full scans for different values do not conflict.
BEGIN
b> BEGIN
INSERT INTO t (name) SELECT 'y' FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM t WHERE name = 'y')
b> INSERT INTO t (name) SELECT 'z' FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM t WHERE name = 'z')
INSERT INTO t (code) SELECT 'y' FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM t WHERE code = 'y')
b> INSERT INTO t (code) SELECT 'z' FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM t WHERE code = 'z')
b> COMMIT
COMMIT

-- Neither do different values of an indexed expression.
BEGIN
b> BEGIN
INSERT INTO t (n) SELECT 20 FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM t WHERE n * n = 400)
b> INSERT INTO t (n) SELECT 21 FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM t WHERE n * n = 441)
b> COMMIT
COMMIT

-- Equal ones do.
BEGIN
b> BEGIN
INSERT INTO t (n) SELECT 30 FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM t WHERE n * n = 900)
b> INSERT INTO t (n) SELECT -30 FROM DUAL WHERE NOT EXISTS (SELECT 1 FROM t WHERE n * n = 900)
b> COMMIT
COMMIT => error 1213

-- As in MySQL, READ COMMITTED excludes nothing.
SET TRANSACTION ISOLATION LEVEL READ COMMITTED
b> SET TRANSACTION ISOLATION LEVEL READ COMMITTED
BEGIN
b> BEGIN
SELECT COUNT(*) FROM t WHERE owner = 10 FOR UPDATE => 0
b> SELECT COUNT(*) FROM t WHERE owner = 10 FOR UPDATE => 0
INSERT INTO t (owner, n) VALUES (10, 1)
b> INSERT INTO t (owner, n) VALUES (10, 1)
b> COMMIT
COMMIT

-- Copies of disjoint rows do not conflict, although each builds a hash table of the whole target.
CREATE TABLE source (id INT PRIMARY KEY, name VARCHAR(20))
INSERT INTO source VALUES (1, 's1'), (2, 's2'), (3, 's3'), (4, 's4'), (5, 's5'), (6, 's6'), (7, 's7')
BEGIN
b> BEGIN
INSERT INTO t (name) SELECT name FROM source WHERE id <= 3 AND NOT EXISTS (SELECT 1 FROM t WHERE t.name = source.name)
b> INSERT INTO t (name) SELECT name FROM source WHERE id BETWEEN 4 AND 6 AND NOT EXISTS (SELECT 1 FROM t WHERE t.name = source.name)
b> COMMIT
COMMIT

-- Copies of one missing row do.
BEGIN
b> BEGIN
INSERT INTO t (name) SELECT name FROM source WHERE id > 0 AND NOT EXISTS (SELECT 1 FROM t WHERE t.name = source.name)
b> INSERT INTO t (name) SELECT name FROM source WHERE id > 1 AND NOT EXISTS (SELECT 1 FROM t WHERE t.name = source.name)
b> COMMIT
COMMIT => error 1213

-- A plain insert, which MySQL would delay until the commit, fails neither transaction.
BEGIN
SELECT COUNT(*) FROM t WHERE owner = 11 FOR UPDATE => 0
b> INSERT INTO t (owner, n) VALUES (11, 1)
INSERT INTO t (owner, n) VALUES (11, 2)
COMMIT

-- Workers that take different jobs may both add one.
BEGIN
SELECT n FROM t WHERE owner = 11 ORDER BY n DESC LIMIT 1 FOR UPDATE => 2
b> INSERT INTO t (owner, n) VALUES (11, 3)
b> BEGIN
b> SELECT n FROM t WHERE owner = 11 ORDER BY n DESC LIMIT 1 FOR UPDATE => 3
INSERT INTO t (owner, n) VALUES (11, 4)
b> INSERT INTO t (owner, n) VALUES (11, 5)
b> COMMIT
COMMIT

-- An UPDATE matches no row, and an INSERT follows.
BEGIN
b> BEGIN
UPDATE t SET n = n + 1 WHERE owner = 12
b> UPDATE t SET n = n + 1 WHERE owner = 12
INSERT INTO t (owner, n) VALUES (12, 1)
b> INSERT INTO t (owner, n) VALUES (12, 1)
b> COMMIT
COMMIT => error 1213

-- Deletions by a range or an expression, and inserts in their place, do not conflict.
BEGIN
b> BEGIN
DELETE FROM t WHERE owner BETWEEN 13 AND 14
DELETE FROM t WHERE owner + 1 = 14
b> DELETE FROM t WHERE owner BETWEEN 15 AND 16
b> DELETE FROM t WHERE owner + 1 = 16
INSERT INTO t (owner, n) VALUES (13, 1)
b> INSERT INTO t (owner, n) VALUES (15, 1)
b> COMMIT
COMMIT
