-- A default has the value of the same expression in a statement.
CREATE TABLE t (id INT PRIMARY KEY, price DECIMAL(5,2), built YEAR, angle DOUBLE, flags SET('', 'a'), label VARCHAR(40) DEFAULT (CONCAT(PI(), flags)), document JSON DEFAULT (JSON_ARRAY(price + -price)), opens TIME(6) DEFAULT '1:2:3.00000005')
INSERT INTO t (id, price, flags) VALUES (1, 1.5, 3)
SELECT label, document, opens FROM t => 3.141593a,[0],01:02:03.000001

-- A new CHECK or index is rejected if it would have other values.
CREATE TABLE c (price DECIMAL(7,6), CHECK (price + 0 <= PI())) => error 1235
CREATE TABLE c (flags SET('', 'a'), CHECK (flags = 'a')) => error 1235
CREATE TABLE c (built YEAR, CHECK (LENGTH(COALESCE(built)) = 4)) => error 1235
ALTER TABLE t ADD INDEX ((CAST(PI() * id AS CHAR(30)))) ~> error .*another value
ALTER TABLE t ADD INDEX ((CAST(JSON_ARRAY(price + -price) AS CHAR(30)))) ~> error .*another value
CREATE TABLE c (angle DOUBLE, price DECIMAL(7,6), built YEAR, flags SET('', 'a'), CHECK (angle < 2 * PI() AND price < CAST(PI() AS DOUBLE) AND COALESCE(built, built) > 1990 AND flags & 1 = 0), KEY ((SIN(angle * PI()))))

-- An existing definition is restored under the sql_mode of a dump, and copied.
SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO'
CREATE TABLE restored (price DECIMAL(7,6), CHECK (price <= PI()), KEY ((CAST(PI() * price AS CHAR(30)))))
SET sql_mode = DEFAULT
CREATE TABLE copied LIKE restored
CREATE TABLE cars (built YEAR, sold YEAR, label VARCHAR(9) DEFAULT (COALESCE(sold, built)))
INSERT INTO cars (built) VALUES (0)
SELECT label FROM cars => 0
