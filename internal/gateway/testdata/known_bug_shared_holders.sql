CREATE TABLE t (id INT PRIMARY KEY)
INSERT INTO t VALUES (1)

-- This script is an expected failure. In MySQL both holders commit.
BEGIN
SELECT id FROM t WHERE id = 1 FOR SHARE => 1
INSERT INTO t VALUES (2)
b> BEGIN
b> SELECT id FROM t WHERE id = 1 FOR SHARE => 1
b> INSERT INTO t VALUES (3)
b> COMMIT
COMMIT => error 1213
SELECT id FROM t => 1 | 3
