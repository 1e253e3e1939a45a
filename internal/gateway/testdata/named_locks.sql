-- A lock excludes the sessions of other gateways, is recursive, and ignores letter case and transactions.
SELECT IS_FREE_LOCK('one'), IS_USED_LOCK('one'), RELEASE_LOCK('one'), RELEASE_ALL_LOCKS() => 1,NULL,NULL,0
BEGIN
SELECT GET_LOCK('one', 0), GET_LOCK('ONE', -1), GET_LOCK('one/two', NULL) => 1,1,1
ROLLBACK
SELECT IS_FREE_LOCK('one'), IS_USED_LOCK('one') = CONNECTION_ID() => 0,1
b> SELECT GET_LOCK('one', 0), GET_LOCK('one', 1), IS_FREE_LOCK('one'), RELEASE_LOCK('one'), IS_FREE_LOCK('on') => 0,0,0,0,1
SELECT RELEASE_LOCK('one') => 1
b> SELECT GET_LOCK('one', 0) => 0
SELECT RELEASE_LOCK('one'), IS_FREE_LOCK('one'), RELEASE_LOCK('one') => 1,1,NULL
b> SET @is_acquired = GET_LOCK(CONCAT('o', 'ne'), 0)
b> SELECT @is_acquired, GET_LOCK('one/two', 0), RELEASE_ALL_LOCKS() => 1,0,1

SELECT GET_LOCK(NULL, 0) => error 3057
SELECT IS_FREE_LOCK('') => error 3057
SELECT GET_LOCK(REPEAT('x', 65), 0) => error 4163
SELECT GET_LOCK('one') => error 1582
SELECT GET_LOCK(12, 0.2), RELEASE_LOCK('12') => 1,1

-- A call runs once for each row, and a failed attempt neither acquires nor releases.
CREATE TABLE t (id INT PRIMARY KEY, v INT)
CREATE INDEX by_lock ON t ((IS_FREE_LOCK(v))) ~> error
INSERT INTO t VALUES (1, 0), (2, 0), (3, 0)
INSERT INTO t VALUES (1, GET_LOCK('three', 0) + RELEASE_LOCK('one/two')) => error 1062
b> SELECT IS_FREE_LOCK('three'), IS_FREE_LOCK('one/two') => 1,0
SELECT GET_LOCK('one', 0) FROM t => 1 | 1 | 1
SELECT RELEASE_ALL_LOCKS(), GET_LOCK('one', 0) => 4,1

-- The end of a connection releases its locks.
SET @statement = CONCAT('KILL ', CONNECTION_ID())
PREPARE kill_connection FROM @statement
EXECUTE kill_connection ~> .
b> SELECT GET_LOCK('one', 60) => 1
