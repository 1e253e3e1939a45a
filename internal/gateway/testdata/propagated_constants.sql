CREATE TABLE warehouse (id SMALLINT PRIMARY KEY, code VARCHAR(9), opened DATE)
CREATE TABLE district (warehouse_id BIGINT UNSIGNED, id INT, PRIMARY KEY (warehouse_id, id))
CREATE TABLE customer (warehouse_id INT, district_id INT, id INT, code CHAR(9), exact_code VARCHAR(9) COLLATE utf8mb4_bin, joined DATETIME, PRIMARY KEY (warehouse_id, district_id, id), KEY by_code (code))
INSERT INTO warehouse VALUES (1, 'a', '2020-01-01'), (2, '1', NULL), (3, NULL, NULL), (-1, NULL, NULL)
INSERT INTO district VALUES (1, 1), (1, 2), (2, 2), (18446744073709551615, 2)
INSERT INTO customer VALUES (1, 2, 3, 'Á', 'a', '2020-01-01'), (2, 2, 3, '¹', '1', NULL), (1, 1, 4, '01', 'A', NULL)

-- The first table has no constant of its own for the first part of its key.
EXPLAIN SELECT * FROM customer c STRAIGHT_JOIN warehouse w ON c.warehouse_id = w.id WHERE w.id = 1 AND c.district_id = 2 AND c.id = 3 !~> full scan
EXPLAIN SELECT * FROM customer c STRAIGHT_JOIN district d STRAIGHT_JOIN warehouse w WHERE (c.warehouse_id, c.district_id) = (d.warehouse_id, d.id) AND w.id = d.warehouse_id AND 1 = w.id !~> full scan
EXPLAIN SELECT * FROM customer c STRAIGHT_JOIN warehouse w ON c.code = w.code WHERE w.code = 'A' AND w.id = 1 !~> full scan
SELECT c.id FROM customer c, district d, warehouse w WHERE (c.warehouse_id, c.district_id) = (d.warehouse_id, d.id) AND w.id = d.warehouse_id AND 1 = w.id ORDER BY 1 => 3 | 4
SELECT c.code FROM customer c STRAIGHT_JOIN warehouse w ON c.code = w.code WHERE w.code = 'A' => Á
SELECT COUNT(*) FROM district d STRAIGHT_JOIN warehouse w ON d.warehouse_id = w.id WHERE w.id = -1 => 0
SELECT COUNT(*) FROM district d STRAIGHT_JOIN warehouse w ON d.warehouse_id = w.id WHERE w.id = 1e0 => 2
SELECT COUNT(*) FROM district d JOIN warehouse w ON d.warehouse_id = w.id WHERE w.id = 1 AND d.warehouse_id = 2 => 0
SELECT id, (SELECT COUNT(*) FROM customer c JOIN district d USING (warehouse_id) WHERE d.warehouse_id = w.id) FROM warehouse w ORDER BY id => -1,0 | 1,4 | 2,1 | 3,0

-- Equal columns need not equal the same constants under another collation or type.
SELECT c.id FROM customer c JOIN warehouse w ON c.exact_code = w.code WHERE w.code = 'A' => 3
SELECT c.code FROM customer c JOIN warehouse w ON c.code = w.code WHERE w.code = 'a' COLLATE utf8mb4_bin => Á
-- MySQL propagates this number, and loses the row.
SELECT c.code FROM customer c JOIN warehouse w ON c.code = w.code WHERE w.code = 1 => ¹
SELECT c.code FROM customer c JOIN warehouse w ON c.code = w.id WHERE w.id = '1' => 01
SELECT c.id FROM customer c JOIN warehouse w ON c.joined = w.opened WHERE w.opened = 20200101 => 3

-- The condition of an outer join or an anti join does not restrict its outer table.
SELECT w.id, d.id FROM warehouse w LEFT JOIN district d ON d.warehouse_id = w.id AND d.warehouse_id = 2 ORDER BY 1 => -1,NULL | 1,NULL | 2,2 | 3,NULL
SELECT w.id, d.id FROM warehouse w LEFT JOIN district d ON d.warehouse_id = w.id WHERE w.id = 3 => 3,NULL
SELECT COUNT(*) FROM warehouse w WHERE NOT EXISTS (SELECT 1 FROM district d WHERE d.warehouse_id = w.id AND d.warehouse_id = 2) => 3
