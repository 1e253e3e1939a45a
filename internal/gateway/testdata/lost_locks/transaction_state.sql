CREATE TABLE t (id INT PRIMARY KEY, v INT, u INT UNIQUE)
INSERT INTO t VALUES (1, 0, 1)

-- COMMIT, ROLLBACK and SET SESSION end the effect of SET TRANSACTION. A failed SET does not.
SET autocommit = 0
SET TRANSACTION ISOLATION LEVEL READ COMMITTED
ROLLBACK
SELECT v FROM t => 0
b> UPDATE t SET v = 1
SELECT v FROM t => 0
COMMIT
SET TRANSACTION ISOLATION LEVEL READ COMMITTED
SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ
SELECT v FROM t => 1
b> UPDATE t SET v = 2
SELECT v FROM t => 1
COMMIT
SET TRANSACTION READ ONLY
SET SESSION transaction_read_only = 0, time_zone = 'invalid' ~> error
UPDATE t SET v = 3 => error 1792
COMMIT
UPDATE t SET v = 3

-- SET autocommit = 1 changes no variable if its commit fails.
b> UPDATE t SET v = 4
SET @other = 1, autocommit = 1 => error 1213
SELECT @@autocommit, @other => 0,NULL

-- No statement returns two rows with one unique value.
SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED
BEGIN
INSERT INTO t VALUES (2, 0, 2)
b> INSERT INTO t VALUES (3, 0, 2)
SELECT * FROM t => error 1213
BEGIN
UPDATE t SET v = 5 WHERE id = 1
b> UPDATE t SET u = 3 - u
SELECT * FROM t WHERE id IN (1, 3) => error 1213

-- A scan of other rows does not reread the written ones, so it cannot find their conflict.
BEGIN
UPDATE t SET v = 6 WHERE id = 1
b> UPDATE t SET v = 7
SELECT v FROM t WHERE id > 1 => 7
COMMIT => error 1213
