-- The results are those of MySQL 8.4.
CREATE TABLE rates (id INT PRIMARY KEY, price FLOAT(7,2))
INSERT INTO rates VALUES (1, 19.99), (2, 5.5)
SELECT 19.99e0 IN (SELECT price FROM rates), '19.99' NOT IN (SELECT price FROM rates GROUP BY price), 19.99e0 IN (SELECT MAX(price) FROM rates) => 1,0,0
SELECT id FROM rates WHERE (id, 19.99e0) IN (SELECT id, price FROM rates) => 1
SELECT id FROM rates WHERE price IN (SELECT 19.99e0 FROM rates) => 1
SELECT id FROM rates WHERE price NOT IN (SELECT '19.99') => 2
SELECT id FROM rates WHERE price BETWEEN 19.99e0 AND 19.99e0 => 1
SELECT id FROM rates WHERE price BETWEEN '19.99' AND '19.99' => 1
SELECT id FROM rates WHERE price BETWEEN '19.99' AND '30' =>
SELECT id FROM rates WHERE price BETWEEN '19.99' AND '19.99' => 1
SELECT id FROM rates WHERE price >= (SELECT (SELECT 19.99e0) LIMIT 1) => 1
SELECT id FROM rates WHERE price NOT BETWEEN 19.99e0 AND 19.99e0 AND NOT (price BETWEEN 19.99 AND 19.99) ORDER BY id => 1 | 2
SELECT id FROM rates WHERE price NOT IN (SELECT 19.99e0 FROM rates) ORDER BY id => 1 | 2
SELECT id FROM rates WHERE price = (SELECT 19.99e0 FROM rates LIMIT 1) =>
SELECT price = (SELECT 19.99e0), price BETWEEN '19.99' AND '19.99' FROM rates WHERE id = 1 => 0,0
