CREATE TABLE migration_locks (id INT PRIMARY KEY, is_locked INT, KEY (is_locked))
CREATE TABLE other (id INT PRIMARY KEY, v INT)
INSERT INTO migration_locks VALUES (1, 0)
INSERT INTO other VALUES (1, 0)

-- A write that finds its rows through an index or a scan also follows their earlier writers.
BEGIN
UPDATE other SET v = v + 1 WHERE id = 1
b> UPDATE migration_locks SET is_locked = 1
UPDATE migration_locks SET is_locked = 1 WHERE is_locked = 0
SELECT ROW_COUNT() => 0
COMMIT
BEGIN
UPDATE other SET v = v + 1 WHERE id = 1
b> UPDATE migration_locks SET is_locked = 10
UPDATE migration_locks SET is_locked = is_locked + LAST_INSERT_ID(LAST_INSERT_ID() + 1)
COMMIT
SELECT is_locked, v FROM migration_locks FORCE INDEX (is_locked), other => 11,2

-- So does one after an earlier scan. A change of an earlier row is a conflict.
BEGIN
UPDATE other SET v = v + 1
b> UPDATE migration_locks SET is_locked = 20
UPDATE migration_locks SET is_locked = is_locked + 1
COMMIT
SELECT is_locked FROM migration_locks => 21
BEGIN
UPDATE other SET v = v + 1 WHERE id = 1
b> UPDATE migration_locks, other SET is_locked = 30, v = 30
UPDATE migration_locks SET is_locked = is_locked + 1
COMMIT => error 1213
