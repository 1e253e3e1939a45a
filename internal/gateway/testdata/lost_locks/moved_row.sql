CREATE TABLE t (id INT PRIMARY KEY, v INT, KEY by_v (v))
INSERT INTO t VALUES (1, 0)

-- No statement may show or count both the buffered row and the moved one.
SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ
BEGIN
UPDATE t SET v = 7 WHERE id IN (1, 2)
b> UPDATE t SET id = 3 - id
SELECT id FROM t IGNORE INDEX (by_v) FOR UPDATE => error 1213
BEGIN
UPDATE t SET v = 7 WHERE id IN (1, 2)
b> UPDATE t SET id = 3 - id
SELECT id FROM t FORCE INDEX (by_v) WHERE v >= 0 FOR UPDATE => error 1213
BEGIN
UPDATE t SET v = 7 WHERE id IN (1, 2)
b> UPDATE t SET id = 3 - id
SELECT id FROM t WHERE id IN (1, 2) FOR UPDATE => error 1213
BEGIN
UPDATE t SET v = 7 WHERE id IN (1, 2)
b> UPDATE t SET id = 3 - id
SELECT id FROM t => error 1213
BEGIN
UPDATE t SET v = 7 WHERE id IN (1, 2)
b> UPDATE t SET id = 3 - id
SELECT (SELECT id FROM t) => error 1213
BEGIN
UPDATE t SET v = 7 WHERE id IN (1, 2)
b> UPDATE t SET id = 3 - id
UPDATE t SET v = v + 1 => error 1213
BEGIN
UPDATE t SET v = 7 WHERE id IN (1, 2)
b> UPDATE t SET id = 3 - id
DELETE FROM t WHERE id IN (1, 2) => error 1213

-- No statement may show or count both the buffered row and the moved one.
SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED
BEGIN
UPDATE t SET v = 7 WHERE id IN (1, 2)
b> UPDATE t SET id = 3 - id
SELECT id FROM t IGNORE INDEX (by_v) FOR UPDATE => error 1213
BEGIN
UPDATE t SET v = 7 WHERE id IN (1, 2)
b> UPDATE t SET id = 3 - id
SELECT id FROM t FORCE INDEX (by_v) WHERE v >= 0 FOR UPDATE => error 1213
BEGIN
UPDATE t SET v = 7 WHERE id IN (1, 2)
b> UPDATE t SET id = 3 - id
SELECT id FROM t WHERE id IN (1, 2) FOR UPDATE => error 1213
BEGIN
UPDATE t SET v = 7 WHERE id IN (1, 2)
b> UPDATE t SET id = 3 - id
SELECT id FROM t => error 1213
BEGIN
UPDATE t SET v = 7 WHERE id IN (1, 2)
b> UPDATE t SET id = 3 - id
SELECT (SELECT id FROM t) => error 1213
BEGIN
UPDATE t SET v = 7 WHERE id IN (1, 2)
b> UPDATE t SET id = 3 - id
UPDATE t SET v = v + 1 => error 1213
BEGIN
UPDATE t SET v = 7 WHERE id IN (1, 2)
b> UPDATE t SET id = 3 - id
DELETE FROM t WHERE id IN (1, 2) => error 1213
SELECT id, v FROM t => 1,0
