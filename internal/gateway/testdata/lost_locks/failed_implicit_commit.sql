CREATE TABLE migration_locks (id INT PRIMARY KEY, is_locked INT)
INSERT INTO migration_locks VALUES (1, 0)

-- Knex's second runner takes the expired row lock. Its cleanup must not release the lock of the first.
BEGIN
UPDATE migration_locks SET is_locked = 1 WHERE is_locked = 0
b> BEGIN
b> UPDATE migration_locks SET is_locked = 1 WHERE is_locked = 0
CREATE TABLE currencies (id INT PRIMARY KEY, code INT)
b> CREATE TABLE IF NOT EXISTS currencies (id INT PRIMARY KEY, code INT) => error 1213
b> UPDATE migration_locks SET is_locked = 0 ~> error 1213.*ROLLBACK
b> DROP TABLE currencies => error 1213
b> SELECT is_locked FROM migration_locks => 1
b> ROLLBACK
b> UPDATE migration_locks SET is_locked = 0

-- The same holds if a schema change rolls the second runner back.
BEGIN
UPDATE migration_locks SET is_locked = 1 WHERE is_locked = 0
b> BEGIN
b> UPDATE migration_locks SET is_locked = 1 WHERE is_locked = 0
TRUNCATE TABLE currencies
b> UPDATE currencies SET code = 1 => error 1213
b> UPDATE migration_locks SET is_locked = 0 => error 1213
b> BEGIN
b> INSERT INTO currencies VALUES (1, 1)
b> CREATE TABLE rates (id INT PRIMARY KEY)
b> INSERT INTO rates VALUES (1)
SELECT is_locked, code FROM migration_locks, currencies, rates => 1,1

-- COMMIT also ends the state, and its own failure does not begin it.
BEGIN
UPDATE currencies SET code = 2
b> UPDATE currencies SET code = 3
LOCK TABLES rates WRITE => error 1213
DELETE FROM rates => error 1213
COMMIT
DELETE FROM rates
BEGIN
UPDATE currencies SET code = 4
b> UPDATE currencies SET code = 5
COMMIT => error 1213
DELETE FROM currencies

-- Every write fails until the client ends the transaction.
INSERT INTO currencies VALUES (1, 1)
BEGIN
UPDATE currencies SET code = 8
b> UPDATE currencies SET code = 9
DROP TABLE rates => error 1213
DROP TABLE rates => error 1213
DELETE FROM currencies => error 1213
DELETE FROM currencies => error 1213
DELETE FROM currencies => error 1213
DELETE FROM currencies => error 1213
ROLLBACK
DELETE FROM currencies

-- After a BEGIN whose implicit commit fails, autocommit does not apply the writes of the next transaction.
INSERT INTO currencies VALUES (1, 1)
BEGIN
UPDATE currencies SET code = 10
b> UPDATE currencies SET code = 11
BEGIN => error 1213
DELETE FROM currencies => error 1213
ROLLBACK
SELECT code FROM currencies => 11

-- TypeORM repeats a failed ROLLBACK TO SAVEPOINT instead of sending ROLLBACK, which closes the connection.
BEGIN
SAVEPOINT typeorm_1
UPDATE currencies SET code = 6
b> UPDATE currencies SET code = 7
DROP TABLE rates => error 1213
ROLLBACK TO SAVEPOINT typeorm_1 => error 1305
DELETE FROM currencies => error 1213
ROLLBACK TO SAVEPOINT typeorm_1 ~> invalid connection
b> SELECT code FROM currencies => 7
