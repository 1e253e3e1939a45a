-- In the index of a dump, ROUND pads its result to the digits that it names. No query whose value depends on that reads the index.
SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO'
CREATE TABLE t (id INT PRIMARY KEY, price DECIMAL(8,2), quantity INT, KEY by_share ((CAST(ROUND(price, 8) / quantity AS DECIMAL(20,12)))), KEY by_total ((ROUND(price, 8) * quantity)))
SET sql_mode = DEFAULT
INSERT INTO t VALUES (1, 1.5, 7)
SELECT id FROM t WHERE CAST(ROUND(price, 8) / quantity AS DECIMAL(20,12)) = 0.214285714 => 1
EXPLAIN SELECT id FROM t WHERE ROUND(price, 8) * quantity = 10.5 ~> by_total
