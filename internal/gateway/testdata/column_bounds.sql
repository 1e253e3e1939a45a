CREATE TABLE t (id INT PRIMARY KEY, amount BIGINT, low INT, high DECIMAL(10,2), KEY by_amount (amount))
INSERT INTO t VALUES (1, 5, 1, 9), (2, 5, 1, 2), (3, 5, 6, 9)

-- A bound that is a column of the same row restricts no key.
SELECT id FROM t FORCE INDEX (by_amount) WHERE amount BETWEEN low AND high => 1
SELECT id FROM t FORCE INDEX (by_amount) WHERE amount IN (low + 4, 2.5) ORDER BY id => 1 | 2
SELECT id FROM t FORCE INDEX (by_amount) WHERE amount IN (amount, 2.5) ORDER BY id => 1 | 2 | 3

-- The valid bound must not hide the error of the invalid one.
CREATE TABLE events (created DATETIME PRIMARY KEY)
INSERT INTO events VALUES ('2000-01-01')
SELECT * FROM events WHERE created BETWEEN 10 AND TIMESTAMP '1970-01-01 00:00:00' => error 1235
SELECT * FROM events WHERE created BETWEEN TIMESTAMP '2020-01-01 00:00:00' AND 10 => error 1235
EXPLAIN SELECT * FROM events WHERE created BETWEEN '1999-01-01' AND '2001-01-01' !~> full scan
