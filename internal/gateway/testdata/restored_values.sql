CREATE TABLE sizes (id INT PRIMARY KEY, name ENUM('Maße', 'Masse'), KEY (name)) => error 1291
CREATE TABLE t (id INT PRIMARY KEY, city VARCHAR(9) CHARSET latin1, ratio DOUBLE, born DATE, document JSON, KEY (city), KEY (ratio), KEY (born))

-- A restore keeps the values that only an earlier release could store.
SET @OLD_TIME_ZONE = @@TIME_ZONE, @OLD_SQL_MODE = @@SQL_MODE, SQL_MODE = 'NO_AUTO_VALUE_ON_ZERO'
CREATE TABLE sizes (id INT PRIMARY KEY, name ENUM('Maße', 'Masse'), KEY (name))
INSERT INTO sizes VALUES (1, 'Maße'), (2, 'Masse')
INSERT INTO t VALUES (1, 'Łódź', +Inf, '0000-01-01', CONCAT(REPEAT('[', 150), REPEAT(']', 150))), (2, 'é', -Inf, '0000-00-00', NULL)
SET SQL_MODE = @OLD_SQL_MODE
SELECT name FROM sizes FORCE INDEX (name) WHERE name = 'Masse' ORDER BY id => Maße | Masse
SELECT city, ratio > 1.79e308, ratio < -1.79e308, born, JSON_DEPTH(document) FROM t ORDER BY id => Łódź,1,0,0000-01-01,150 | é,0,1,0000-00-00,NULL
SELECT JSON_ARRAY(ratio) FROM t => error 1690

INSERT INTO t (id, city) VALUES (3, 'Łódź') => error 1366
INSERT INTO t (id, ratio) VALUES (3, +Inf) => error 1054
INSERT INTO t (id, born) VALUES (3, '0000-01-01') => error 1235
INSERT INTO t (id, document) VALUES (3, CONCAT(REPEAT('[', 150), REPEAT(']', 150))) => error 3140
SET SQL_MODE = ''
INSERT INTO t (id, city) VALUES (3, 'Łódź')
SELECT city FROM t WHERE id = 3 => ?ód?
