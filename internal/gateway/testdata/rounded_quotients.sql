-- The results are those of MySQL 8.4, except for the texts of definitions.
CREATE TABLE t (id INT PRIMARY KEY, n INT, d INT, stored_ratio DECIMAL(20,10) AS (ROUND(n / d, 6)) STORED, virtual_ratio DECIMAL(20,10) AS (TRUNCATE(n / d, d + 2)), CHECK (ROUND(n / d, 5) <> 0.1429), UNIQUE ((ROUND(ROUND(n / d, 7) * 3, 8))))
INSERT INTO t (id, n, d) VALUES (1, 2, 3)
SELECT stored_ratio, virtual_ratio FROM t => 0.6667000000,0.6666000000
INSERT INTO t (id, n, d) VALUES (2, 1, 7) => error 3819
INSERT INTO t (id, n, d) VALUES (2, 66668, 100000) => error 1062
SHOW CREATE TABLE t ~> ROUND\(n / d, least\(6, 4, 4\)\)
CREATE TABLE copied LIKE t
-- The digits follow the scale of an operand.
ALTER TABLE t MODIFY n BIGINT
ALTER TABLE t MODIFY n DECIMAL(10,1)
SELECT stored_ratio, virtual_ratio FROM t => 0.6666700000,0.6666600000
INSERT INTO t (id, n, d) VALUES (2, 1, 7)
ALTER TABLE t MODIFY n INT => error 3819
DELETE FROM t WHERE id = 2
ALTER TABLE t MODIFY n DOUBLE
SELECT stored_ratio FROM t => 0.6666670000
SHOW CREATE TABLE t ~> ROUND\(n / d, 6\)
ALTER TABLE t MODIFY n INT
SELECT stored_ratio, virtual_ratio FROM t => 0.6667000000,0.6666000000
INSERT INTO t (id, n, d) VALUES (2, 1, 7) => error 3819
ALTER TABLE t ADD filled DECIMAL(10,6) DEFAULT (ROUND(n / d, 6)), ADD label VARCHAR(20) DEFAULT (ROUND(n / d * 1.0, 9))
INSERT INTO t (id, n, d) VALUES (2, 1, 3)
SELECT filled, label FROM t ORDER BY id => 0.666700,0.66667 | 0.333300,0.33333
CREATE TABLE shares (price DECIMAL(6,2), share DECIMAL(20,12) AS (ROUND(price, 9) / 7))
INSERT INTO shares (price) VALUES (1.5)
SELECT share FROM shares => 0.214285714000
CREATE TABLE limited (n INT, places VARCHAR(2), a DECIMAL(20,10) AS (ROUND(n / 3, LEAST(n + 6, 4))) STORED, b DECIMAL(20,10) AS (ROUND(n / 3, '10')), c DECIMAL(20,10) AS (ROUND(n / 3, places)), e DECIMAL(20,10) AS (ROUND(n / 3, 5.5)))
INSERT INTO limited (n, places) VALUES (2, '10')
SELECT a, b, c, e FROM limited => 0.6667000000,0.6667000000,0.6667000000,0.6667000000
ALTER TABLE limited MODIFY n DECIMAL(10,3)
SELECT a, b, c, e FROM limited => 0.6667000000,0.6666667000,0.6666667000,0.6666670000
CREATE TABLE labels (price DECIMAL(6,2), label VARCHAR(20) AS (ROUND(price, 4)) STORED)
INSERT INTO labels (price) VALUES (1.5)
SELECT label FROM labels => 1.50
ALTER TABLE labels MODIFY price DECIMAL(7,3)
SELECT label FROM labels => 1.500
-- This is the text of MySQL's dump.
SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO'
CREATE TABLE restored (`n` int, `d` int, `ratio` decimal(12,6) GENERATED ALWAYS AS (round((`n` / `d`),6)) STORED)
INSERT INTO restored (n, d) VALUES (2, 3)
SELECT ratio FROM restored => 0.666700
-- Unlike in MySQL, a dump of rangefill keeps the digits, which 23a1ea9f has stored.
SET @old_time_zone = '+00:00'
CREATE TABLE dumped (`n` int, `d` int, `ratio` decimal(12,6) GENERATED ALWAYS AS (round((`n` / `d`),6)) STORED)
CREATE TABLE own (`n` int, `d` int, `ratio` decimal(12,6) GENERATED ALWAYS AS (round((n / d), 6)) STORED)
INSERT INTO dumped (n, d) VALUES (2, 3)
INSERT INTO own (n, d) VALUES (2, 3)
SELECT dumped.ratio, own.ratio FROM dumped, own => 0.666700,0.666667
