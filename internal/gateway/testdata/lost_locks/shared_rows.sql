CREATE TABLE t (id INT PRIMARY KEY, v INT)
INSERT INTO t VALUES (1, 0)

-- A second read notices the lost lock, whether it shares, locks or finds the transaction's own write.
BEGIN
SELECT v FROM t WHERE id = 1 FOR SHARE => 0
b> UPDATE t SET v = 5 WHERE id = 1
SELECT v FROM t WHERE id = 1 FOR SHARE => error 1213
BEGIN
SELECT v FROM t WHERE id = 1 FOR SHARE => 5
b> UPDATE t SET v = 6 WHERE id = 1
SELECT v FROM t WHERE id = 1 FOR UPDATE => error 1213
BEGIN
UPDATE t SET v = v + 1 WHERE id = 1
b> UPDATE t SET v = 0 WHERE id = 1
SELECT v FROM t WHERE id = 1 FOR UPDATE => error 1213

-- A write or a commit fails even if the row has its value again.
BEGIN
SELECT v FROM t WHERE id = 1 FOR SHARE => 0
b> UPDATE t SET v = 5 WHERE id = 1
b> UPDATE t SET v = 0 WHERE id = 1
UPDATE t SET v = 6 WHERE id = 1 => error 1213
BEGIN
SELECT v FROM t WHERE id = 1 FOR SHARE => 0
b> UPDATE t SET v = 5 WHERE id = 1
INSERT INTO t VALUES (2, 5)
b> UPDATE t SET v = 0 WHERE id = 1
COMMIT => error 1213
