CREATE TABLE t (id INT PRIMARY KEY, a INT, v BIGINT AS (a * 2), s TINYINT AS (v + 1) STORED, CHECK (s <> 21), KEY (v))
INSERT INTO t (id, a) VALUES (1, 1), (2, NULL)
INSERT INTO t VALUES (3, 3, DEFAULT, DEFAULT)
INSERT INTO t VALUES (4, 3, 6, DEFAULT) => error 3105
UPDATE t SET s = 1 => error 3105
UPDATE t SET a = 10 => error 3819
UPDATE t SET a = 100 => error 1264
INSERT INTO t (id, a) VALUES (1, 2) ON DUPLICATE KEY UPDATE a = VALUES(v)
SELECT * FROM t => 1,4,8,9 | 2,NULL,NULL,NULL | 3,3,6,7
SELECT id FROM t FORCE INDEX (v) WHERE v = 8 => 1
ALTER TABLE t ADD w VARCHAR(9) AS (CONCAT('n', v)), ALGORITHM=INSTANT
CREATE UNIQUE INDEX by_w ON t (w)
b> SELECT w FROM t FORCE INDEX (by_w) ORDER BY w => NULL | n6 | n8
ALTER TABLE t MODIFY v BIGINT AS (a * 3)
b> SELECT w, s FROM t FORCE INDEX (by_w) WHERE w = 'n12' => n12,13
SHOW CREATE TABLE t ~> `s` tinyint GENERATED ALWAYS AS \(v \+ 1\) STORED
SHOW COLUMNS FROM t LIKE 'v' ~> VIRTUAL GENERATED
SELECT extra, generation_expression FROM information_schema.columns WHERE table_schema = DATABASE() AND column_name = 's' => STORED GENERATED,v + 1
ALTER TABLE t DROP a => error 3108
ALTER TABLE t ADD x INT AS (v) FIRST => error 3107
ALTER TABLE t ADD x DOUBLE AS (RAND()) => error 3763
-- A value that does not fit fails only the statements that read it.
ALTER TABLE t ADD x TINYINT AS (a * 40)
SELECT x FROM t => error 1264
ALTER TABLE t ADD INDEX (x) => error 1071
DELETE FROM t WHERE id = 1
SELECT x FROM t => NULL | 120
-- A condition, without and with the parentheses that mysqldump prints.
CREATE TABLE conditions (id INT PRIMARY KEY, a INT, p INT AS (a > 0) STORED, q INT GENERATED ALWAYS AS ((a IS NULL)) VIRTUAL, KEY (q))
INSERT INTO conditions (id, a) VALUES (1, 2), (2, NULL), (3, -1)
ALTER TABLE conditions ADD r INT AS (a IN (1, 2)) STORED, ADD s INT AS (NOT p AND a BETWEEN -1 AND 1), ADD INDEX (r)
SELECT * FROM conditions => 1,2,1,0,1,0 | 2,NULL,NULL,1,NULL,NULL | 3,-1,0,0,0,1
ALTER TABLE conditions MODIFY q INT AS (CAST(a AS CHAR) LIKE '-%')
SELECT id FROM conditions FORCE INDEX (q) WHERE q = 1 => 3
CREATE TABLE copied_conditions LIKE conditions
