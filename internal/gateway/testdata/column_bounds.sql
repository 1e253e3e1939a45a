CREATE TABLE t (id INT PRIMARY KEY, amount BIGINT, low INT, high DECIMAL(10,2), KEY by_amount (amount))
INSERT INTO t VALUES (1, 5, 1, 9), (2, 5, 1, 2), (3, 5, 6, 9)

-- A bound that is a column of the same row restricts no key.
SELECT id FROM t FORCE INDEX (by_amount) WHERE amount BETWEEN low AND high => 1
SELECT id FROM t FORCE INDEX (by_amount) WHERE amount IN (low + 4, 2.5) ORDER BY id => 1 | 2
SELECT id FROM t FORCE INDEX (by_amount) WHERE amount IN (amount, 2.5) ORDER BY id => 1 | 2 | 3
