-- The expected results are those of MySQL 8.4.
CREATE TABLE t (id INT PRIMARY KEY, batch INT, amount INT, day DATE, tags JSON)
INSERT INTO t VALUES (1, NULL, 10, '2024-03-01', '[5]'), (2, 1, 20, '2024-03-01', '[]'), (3, 1, 5, '2024-03-09', '[6, "x"]')

-- Tokens.
SELECT id--1, 2---1 FROM t WHERE id = 1 => 2,1
SELECT 1 /*!80000 + 1 */ /*!90000 + 4 */, 'a' /* and */ 'b', 0b1000001, NULL IS UNKNOWN => 2,ab,A,1

-- Windows.
SELECT SUM(amount) OVER (ORDER BY day, id), COUNT(*) OVER (ORDER BY id DESC), COUNT(*) OVER (ORDER BY batch) FROM t ORDER BY id => 10,3,1 | 30,2,3 | 35,1,3
SELECT SUM(amount) OVER (ORDER BY day DESC RANGE BETWEEN CURRENT ROW AND INTERVAL 8 DAY FOLLOWING) FROM t ORDER BY id => 30 | 30 | 35
SELECT NTILE(1) OVER w, NTILE(2) OVER w, LAG(amount, 1, 0) OVER w FROM t WINDOW w AS (ORDER BY id) ORDER BY id => 1,1,0 | 1,1,10 | 1,2,20
SELECT batch, RANK() OVER (ORDER BY SUM(amount) DESC) FROM t GROUP BY batch ORDER BY batch => NULL,2 | 1,1

-- Names and identity.
SELECT batch, SUM(amount) AS amount FROM t GROUP BY batch HAVING amount > 20 => 1,25
SELECT MAX(DATE_FORMAT(day, '%m')), MAX(DATE_FORMAT(day, '%M')) FROM t => 03,March
SELECT batch AS id, id AS batch FROM t WHERE id = 3 => 1,3
SELECT id FROM (SELECT amount AS id FROM t) renamed WHERE id = 20 => 20
SELECT COUNT(*), id FROM t a JOIN t b ON a.id = b.id GROUP BY a.id => error 1052
SELECT batch, amount FROM t GROUP BY batch => error 1055
SELECT a.amount, COUNT(*) FROM t a JOIN t b ON b.batch = a.id GROUP BY b.batch => 10,2

-- Joins and subqueries.
SELECT t.id, x.id FROM t LEFT JOIN LATERAL (SELECT id FROM t b WHERE b.batch = t.id ORDER BY id DESC LIMIT 1) x ON TRUE ORDER BY 1 => 1,3 | 2,NULL | 3,NULL
SELECT t.id, x.tag FROM t LEFT JOIN JSON_TABLE(t.tags, '$[*]' COLUMNS (tag VARCHAR(3) PATH '$')) x ON TRUE ORDER BY 1, 2 => 1,5 | 2,NULL | 3,6 | 3,x
SELECT a.id FROM t a JOIN t b ON b.id = a.id WHERE a.id = (SELECT id FROM t) => error 1242
SELECT id FROM t WHERE amount >= ALL (SELECT amount FROM t) OR id < ANY (SELECT batch FROM t) => 2
SELECT id FROM t WHERE NOT NULL =>

-- Set operations.
SELECT NULL AS amount UNION ALL SELECT amount FROM t ORDER BY amount => NULL | 5 | 10 | 20
SELECT id FROM t INTERSECT SELECT 1.00 => 1.00
(SELECT 1 AS n UNION SELECT 2 ORDER BY n DESC LIMIT 1) UNION SELECT 1 => 2 | 1
SELECT AVG(amount) FROM t UNION ALL SELECT 0.0000001 => 11.6666667 | 0.0000001
SELECT SQL_CALC_FOUND_ROWS id FROM t ORDER BY id LIMIT 1 => 1
SELECT FOUND_ROWS() => 3
SET @total = (SELECT SUM(amount) FROM t) + 1
SELECT id INTO @id FROM t WHERE amount = 5
SELECT @total, @id => 36,3

-- An aggregate's TIME or FLOAT is not compared or printed like a column's.
CREATE TABLE readings (id INT PRIMARY KEY, elapsed TIME, level FLOAT, flags SET('a', 'b'))
INSERT INTO readings VALUES (1, '23:00:00', 1e12, 'a,b')
SELECT elapsed BETWEEN '00:00:00' AND '100:00:00', CONCAT(level), MIN(elapsed) OVER () < '100:00:00' FROM readings => 1,1e12,0
SELECT MIN(elapsed) BETWEEN '00:00:00' AND '100:00:00', CONCAT(MAX(level)), GROUP_CONCAT(level) FROM readings => 0,999999995904,1e12
SELECT flags < ANY (SELECT id FROM readings) FROM readings => error 1235
SELECT COUNT(*) AS a FROM (SELECT id AS a, id AS b FROM readings) repeated GROUP BY b HAVING a > 1 => error 1235
(SELECT id / 3 FROM readings UNION SELECT 1 LIMIT 2) UNION SELECT 0.0000001 => error 1235

-- Decimals of more than 15 digits can equal one DOUBLE.
CREATE TABLE balances (id INT PRIMARY KEY, amount DECIMAL(30,10), KEY by_amount (amount))
INSERT INTO balances VALUES (1, 99999999999.9999999999), (2, 100000000000.0000000001)
SELECT id FROM balances FORCE INDEX (by_amount) WHERE amount IN (1e11, 1e0) ORDER BY id => 1 | 2
SELECT id FROM balances FORCE INDEX (by_amount) WHERE amount >= (SELECT MAX(id) * 5e10 FROM balances) ORDER BY id => 1 | 2

-- Under PAD SPACE, "a\t" sorts before "a".
CREATE TABLE labels (id INT PRIMARY KEY, label VARCHAR(9) COLLATE utf8mb4_general_ci, KEY by_label (label))
INSERT INTO labels VALUES (1, 'a'), (2, 'a\t'), (3, 'b\n')
SELECT id FROM labels IGNORE INDEX (by_label) ORDER BY label => 2 | 1 | 3
SELECT id FROM labels FORCE INDEX (by_label) ORDER BY label DESC => 3 | 1 | 2
SELECT id FROM labels WHERE id > 1 ORDER BY label => 2 | 3
SELECT SEC_TO_TIME(-1 / 24), JSON_ARRAY(0.50 - 0.50) => -00:00:00.0416,[0]
SELECT MD5(LEAST(label, '[')) FROM labels => error 1235
SELECT JSON_TYPE(JSON_EXTRACT(JSON_ARRAY(DATE('2024-01-31')), '$[0]')) => DATE

-- The first two units are one group.
CREATE TABLE units (id INT PRIMARY KEY, unit VARCHAR(9))
INSERT INTO units VALUES (1, 'kg'), (2, '㎏'), (3, '㎏'), (4, 'g'), (5, 'KG')
SELECT COUNT(*) FROM units WHERE id < 3 GROUP BY unit => 2
SELECT DISTINCT unit FROM units WHERE id > 1 => ㎏ | g
SELECT COUNT(DISTINCT unit) FROM units => 2
SELECT COUNT(DISTINCT unit) FROM units WHERE id BETWEEN 2 AND 4 => 2
