CREATE TABLE orders (id BIGINT PRIMARY KEY, customer_id BIGINT NOT NULL, created_at DATETIME(6) NOT NULL, status INT, KEY idx_customer (customer_id, created_at), KEY mixed (status DESC, created_at))
INSERT INTO orders VALUES (1, 7, '2020-01-03', 1), (2, 7, '2020-01-01', NULL), (3, 8, '2020-01-02', 2), (4, 7, '2020-01-02', 2), (5, 6, '2020-01-09', 1)
SELECT id FROM orders WHERE customer_id = 7 ORDER BY created_at DESC LIMIT 2 => 1 | 4
SELECT id FROM orders WHERE customer_id = 7 ORDER BY created_at DESC LIMIT 2 OFFSET 1 => 4 | 2
EXPLAIN PLAN SELECT * FROM orders WHERE customer_id = 7 ORDER BY created_at DESC LIMIT 20 !~> Sort|TopN
EXPLAIN PLAN SELECT o.id AS x FROM orders o WHERE customer_id = 7 ORDER BY created_at, id LIMIT 20 !~> Sort|TopN
SELECT id FROM orders WHERE customer_id IN (7, 8) ORDER BY created_at, id => 2 | 3 | 4 | 1
SELECT id FROM orders WHERE customer_id IN (7, 8) ORDER BY customer_id DESC, created_at DESC => 3 | 1 | 4 | 2
SELECT id FROM orders ORDER BY status DESC, created_at, id LIMIT 9 => 3 | 4 | 1 | 5 | 2
EXPLAIN PLAN SELECT id FROM orders ORDER BY status, created_at DESC LIMIT 9 !~> Sort|TopN
SELECT id FROM orders ORDER BY status, created_at, id LIMIT 9 => 2 | 1 | 5 | 3 | 4
SELECT id FROM orders WHERE status < 2 ORDER BY status, created_at DESC => 5 | 1
SELECT id FROM orders WHERE id IN (1, 5, 3, 9) ORDER BY id DESC => 5 | 3 | 1
SELECT -id AS id FROM orders ORDER BY id LIMIT 2 => -5 | -4
SELECT MAX(created_at) FROM orders WHERE customer_id = 7 => 2020-01-03 00:00:00.000000
SELECT MIN(status) FROM orders => 1
SELECT MAX(id) FROM orders WHERE id > 9 => NULL
EXPLAIN PLAN SELECT MAX(id) FROM orders ~> first value of index: PRIMARY

-- A predicate on an outer column of the same name does not restrict the inner table.
SELECT id, (SELECT COUNT(*) FROM orders y WHERE x.id = 2) FROM orders x WHERE id < 3 => 1,0 | 2,5
SELECT id, (SELECT MAX(y.id) FROM orders y WHERE y.customer_id = x.customer_id) FROM orders x WHERE id < 4 => 1,4 | 2,4 | 3,3
SELECT x.id, y.id FROM orders x JOIN orders y ON y.customer_id = x.id + 3 WHERE x.id IN (3, 5) ORDER BY 1 => 3,5 | 5,3
SELECT x.id, y.id FROM orders x LEFT JOIN orders y ON y.id = x.id / 2 ORDER BY 1 => 1,NULL | 2,1 | 3,NULL | 4,2 | 5,NULL
SELECT x.id, y.id FROM orders x JOIN orders y ON y.status <=> x.status WHERE x.id <= 2 ORDER BY 1, 2 => 1,1 | 1,5 | 2,2

-- A statement does not read its own writes.
UPDATE orders SET created_at = created_at + INTERVAL 1 YEAR WHERE customer_id = 7 AND created_at > '2020-01-01'
UPDATE orders x JOIN orders y ON y.id = x.id + 1 SET x.status = y.customer_id
DELETE FROM orders WHERE customer_id = 7 ORDER BY created_at DESC LIMIT 1
SELECT id, YEAR(created_at), status FROM orders => 2,2020,8 | 3,2020,7 | 4,2021,6 | 5,2020,1

-- Large integers are compared exactly.
CREATE TABLE large (id BIGINT UNSIGNED PRIMARY KEY, v BIGINT UNSIGNED)
INSERT INTO large VALUES (9007199254740992, 9007199254740992), (9007199254740993, 9007199254740993)
SELECT id FROM large WHERE id > 9007199254740992 => 9007199254740993
SELECT id FROM large WHERE v = 9007199254740992 => 9007199254740992
SELECT id FROM large WHERE v IN (9007199254740993, 1) => 9007199254740993
