CREATE TABLE t (id INT PRIMARY KEY, a INT, b INT, n INT AUTO_INCREMENT, KEY k (a), KEY by_b (b), KEY by_n (n))
INSERT INTO t (id, a, b) VALUES (1, 1, 20), (2, 1, 10)
PREPARE list_keys FROM 'SELECT index_name, column_name FROM information_schema.statistics WHERE table_schema = DATABASE() AND index_name <> "PRIMARY" ORDER BY 1, seq_in_index'

-- A failure changes nothing.
ALTER TABLE t DROP INDEX k, DROP INDEX by_b, ADD UNIQUE INDEX k (a) => error 1062
ALTER TABLE t DROP INDEX k, DROP INDEX missing => error 1091
ALTER TABLE t DROP INDEX k, DROP INDEX K => error 1091
ALTER TABLE t ADD INDEX added (a), DROP INDEX added => error 1091
ALTER TABLE t DROP INDEX k, ADD INDEX by_b (a) => error 1061
ALTER TABLE t DROP INDEX k, ADD INDEX k (missing) => error 1072
ALTER TABLE t DROP INDEX k, DROP INDEX by_n => error 1075
ALTER TABLE t DROP INDEX by_n, ADD INDEX by_n (a, n) => error 1075
ALTER TABLE t DROP INDEX k, DROP INDEX `PRIMARY` => error 1235
ALTER TABLE t DROP INDEX k, RENAME INDEX by_b TO k => error 1235
EXECUTE list_keys => by_b,b | by_n,n | k,a
SELECT id FROM t FORCE INDEX (k) WHERE a = 1 => 1 | 2

ALTER TABLE t ADD UNIQUE INDEX k (a, b), DROP INDEX k
b> SELECT id FROM t FORCE INDEX (k) WHERE a = 1 => 2 | 1
b> INSERT INTO t (id, a, b) VALUES (3, 1, 10) => error 1062
ALTER TABLE t DROP INDEX by_n, ADD INDEX (n, a), DROP INDEX by_b, ADD INDEX by_b (b)
SHOW WARNINGS =>
EXECUTE list_keys => by_b,b | k,a | k,b | n,n | n,a
TRUNCATE TABLE t
ALTER TABLE t DROP INDEX k, DROP INDEX IF EXISTS missing, DROP KEY by_b
EXECUTE list_keys => n,n | n,a
b> SELECT id FROM t FORCE INDEX (by_b) => error 1176
