CREATE TABLE t (id INT PRIMARY KEY, v INT, KEY (v))
INSERT INTO t VALUES (1, 1), (2, 2)
-- A reader keeps its definition, and delays no change.
b> BEGIN
b> SELECT * FROM t WHERE id = 1 => 1,1
ALTER TABLE t ADD a INT DEFAULT 7 FIRST
b> SELECT * FROM t WHERE id = 1 => 1,1
b> UPDATE t SET v = v + a WHERE id = 1
b> COMMIT
-- An update that derives from a read before a rewrite still conflicts.
b> BEGIN
b> SELECT v FROM t WHERE id = 1 => 8
UPDATE t SET v = 20 WHERE id = 1
ALTER TABLE t MODIFY v DECIMAL(4,1)
b> SELECT v FROM t FORCE INDEX (v) ORDER BY v => 2 | 8
b> UPDATE t SET v = 9 WHERE id = 1 => error 1213
b> ROLLBACK
SELECT * FROM t => 7,1,20.0 | 7,2,2.0
-- A dump does not combine two definitions.
b> START TRANSACTION WITH CONSISTENT SNAPSHOT
b> SHOW CREATE TABLE t
ALTER TABLE t MODIFY a INT AFTER v
b> SELECT * FROM t => error 1412
b> ROLLBACK
