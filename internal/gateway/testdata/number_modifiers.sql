-- The results are those of MySQL 8.4, except for error 1235. The driver reformats a result that is a FLOAT or a DOUBLE.
CREATE TABLE t (id INT PRIMARY KEY, f FLOAT(8,2) DEFAULT 1.5, d DOUBLE(30,3) UNSIGNED, u DOUBLE UNSIGNED, v FLOAT UNSIGNED, n DECIMAL(6,2) UNSIGNED, KEY by_f (f), KEY by_n (n))
SHOW FULL COLUMNS FROM t => id,int,NULL,NO,PRI,NULL,,select,insert,update,references, | f,float(8,2),NULL,YES,MUL,1.50,,select,insert,update,references, | d,double(30,3) unsigned,NULL,YES,,NULL,,select,insert,update,references, | u,double unsigned,NULL,YES,,NULL,,select,insert,update,references, | v,float unsigned,NULL,YES,,NULL,,select,insert,update,references, | n,decimal(6,2) unsigned,NULL,YES,MUL,NULL,,select,insert,update,references,
SELECT data_type, column_type, numeric_precision, numeric_scale FROM information_schema.columns WHERE table_schema = 'number_modifiers' ORDER BY ordinal_position => int,int,10,0 | float,float(8,2),8,2 | double,double(30,3) unsigned,30,3 | double,double unsigned,22,NULL | float,float unsigned,12,NULL | decimal,decimal(6,2) unsigned,6,2
INSERT INTO t VALUES (1, 1.1, 2.0005, 0.1, 0.1, 1.5), (2, -0.125, '7', 3, 3, 0), (3, 999999.99, 1e20, 1e300, 1e30, 9999.99)
INSERT INTO t (id) VALUES (4)
INSERT INTO t (id, f) VALUES (5, 999999.996) => error 1264
INSERT INTO t (id, d) VALUES (5, -0.0001) => error 1264
INSERT INTO t (id, u) VALUES (5, -1e-300) => error 1264
INSERT INTO t (id, n) VALUES (5, -0.001) => error 1264
UPDATE t SET n = n - 1 => error 1264
INSERT IGNORE INTO t VALUES (5, -1e9, -1, -1, -1, -1)
SELECT * FROM t ORDER BY id => 1,1.1,2.001,0.1,0.1,1.50 | 2,-0.12,7,3,3,0.00 | 3,1e+06,1e+20,1e+300,1e+30,9999.99 | 4,1.5,NULL,NULL,NULL,NULL | 5,-1e+06,0,0,0,0.00
SELECT f + 1, f * 1.5, f / 3, f + 0e0, -f, CONCAT(f), COALESCE(f, 0), ROUND(f, 1), f + d, f + u, u - 1, n - 2, n / 3, JSON_ARRAY(f) FROM t WHERE id = 1 => 2.1,1.65,0.366667,1.100000023841858,-1.1,1.10,1.1,1.1,3.101,1.200000023841858,-0.9,-0.50,0.500000,[1.100000023841858]
SELECT SUM(f), AVG(f), MIN(f), MAX(d), SUM(u), AVG(n), GROUP_CONCAT(f ORDER BY id) FROM t WHERE id < 3 => 0.98,0.49,-0.12,7,3.1,0.750000,1.10,-0.12
SELECT f = 1.1, f = 1.1e0, f = '1.1', f > 1.1, f IN (1.1, 2), f BETWEEN 1 AND 1.1, v = 0.1 FROM t WHERE id = 1 => 1,0,0,0,0,0,0
EXPLAIN SELECT id FROM t FORCE INDEX (by_f) WHERE f = 1.1 ~> by_f, 1 key spans
SELECT id FROM t FORCE INDEX (by_f) WHERE f = 1.1 => 1
SELECT id FROM t FORCE INDEX (by_f) WHERE f <= 1.1 ORDER BY id => 1 | 2 | 5
SELECT id FROM t FORCE INDEX (by_f) WHERE 1.1 < f ORDER BY id => 3 | 4
SELECT id FROM t FORCE INDEX (by_n) WHERE n BETWEEN -1 AND 2 ORDER BY id => 1 | 2 | 5
CREATE TABLE changed (id INT PRIMARY KEY, d DOUBLE, n DECIMAL(4,1), g DOUBLE(4,1) AS (id / 3))
INSERT INTO changed (id, d, n) VALUES (1, 1.26, -1)
ALTER TABLE changed MODIFY n DECIMAL(4,1) UNSIGNED => error 1264
ALTER TABLE changed MODIFY d DOUBLE(4,1), ADD added FLOAT(5,2) NOT NULL DEFAULT 0.126, ALGORITHM = COPY
SELECT *, d + 0e0, g + 0e0 FROM changed => 1,1.3,-1.0,0.3,0.13,1.3,0.3
SELECT f BETWEEN 1.1 AND 1.1, f BETWEEN 1.1 AND 1.10 FROM t WHERE id = 1 => 1,1
SELECT SEC_TO_TIME(f) FROM t => error 1235
CREATE TABLE invalid (f FLOAT(2,3)) => error 1427
CREATE TABLE invalid (f DOUBLE(256,3)) => error 1439
CREATE TABLE invalid (f REAL(60,31)) => error 1425
CREATE TABLE checked (f FLOAT(8,2) CHECK (f > 1.1))
INSERT INTO checked VALUES (1.1) => error 3819
INSERT INTO checked VALUES (1.11)
ALTER TABLE checked ADD CHECK (f * 2 > 2.2) => error 1235
SELECT f FROM t UNION SELECT f FROM checked => error 1235
