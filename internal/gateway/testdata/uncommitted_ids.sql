-- Without a unique key on its column, a generated value exceeds an explicit one that another gateway has not yet committed.
CREATE TABLE digits (d INT PRIMARY KEY)
INSERT INTO digits VALUES (0), (1), (2), (3), (4), (5), (6), (7), (8), (9)
CREATE TABLE t (id INT AUTO_INCREMENT, code INT, PRIMARY KEY (id, code))
INSERT INTO t (code) SELECT 0 FROM digits AS tens, digits
INSERT INTO t (code) VALUES (0)
b> BEGIN
b> INSERT INTO t VALUES (102, 1)
INSERT INTO t (code) VALUES (2)
b> COMMIT
SELECT id, code FROM t WHERE code > 0 ORDER BY code => 102,1 | 103,2

-- The spare values from before DROP INDEX are discarded.
CREATE TABLE dropped (id INT AUTO_INCREMENT, code INT, PRIMARY KEY (id, code), UNIQUE KEY by_id (id))
INSERT INTO dropped (code) SELECT 0 FROM digits AS tens, digits
INSERT INTO dropped (code) VALUES (0)
DROP INDEX by_id ON dropped
b> BEGIN
b> INSERT INTO dropped VALUES (102, 1)
INSERT INTO dropped (code) VALUES (2)
b> COMMIT
SELECT COUNT(DISTINCT id) FROM dropped => 103
