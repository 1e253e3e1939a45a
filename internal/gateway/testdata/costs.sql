CREATE TABLE t (id INT PRIMARY KEY, status INT, customer INT, note INT, KEY by_status (status), KEY by_customer (customer))
INSERT INTO t WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 59) SELECT a.i * 60 + b.i, a.i + b.i > 0, a.i, b.i FROM n a, n b
-- A size estimate omits the rows whose locks are not resolved yet, and is cached for under a second.
SELECT SUM(note) FROM t FORCE INDEX (PRIMARY) => 106200
SELECT SLEEP(1) => 0

-- The key depends on the value, also in a cached plan.
EXPLAIN SELECT SUM(note) FROM t WHERE status = 0 ~> index: by_status
EXPLAIN SELECT SUM(note) FROM t WHERE status = 1 ~> index: PRIMARY
EXPLAIN SELECT SUM(note) FROM t WHERE status = 1 AND customer BETWEEN 7 AND 8 ~> index: by_customer
EXPLAIN SELECT COUNT(*) FROM t WHERE status = 1 ~> index: by_status

-- A scan on column blocks costs less than the lookups of 8% of the rows.
EXPLAIN ANALYZE SELECT SUM(note) FROM t WHERE customer BETWEEN 7 AND 11 ~> rows=300 .*index: PRIMARY.*column blocks.*rows=3600
SET block_scan_mode = 'OFF'
EXPLAIN SELECT SUM(note) FROM t WHERE customer BETWEEN 7 AND 11 ~> index: by_customer
SET block_scan_mode = DEFAULT

-- An ordered key is given up if few of its rows match.
EXPLAIN ANALYZE SELECT * FROM t WHERE note >= 0 ORDER BY customer LIMIT 5 ~> index: by_customer.*rows=5 loops=1
EXPLAIN ANALYZE SELECT * FROM t WHERE note < 0 ORDER BY customer LIMIT 5 ~> index: PRIMARY.*loops=2
SELECT id FROM t WHERE note = 3 AND id % 600 = 3 ORDER BY customer DESC LIMIT 3 => 3003 | 2403 | 1803
EXPLAIN ANALYZE DELETE FROM t => error 1064

-- Lookups that return most rows give way to a hash table.
EXPLAIN ANALYZE SELECT SUM(b.note) FROM t a STRAIGHT_JOIN t b ON b.status = a.status WHERE a.id < 4 ~> HashLookup

-- One session can try an invisible index.
CREATE INDEX by_note ON t (note) INVISIBLE
SET optimizer_switch = 'index_merge=off,use_invisible_indexes=on'
EXPLAIN SELECT * FROM t WHERE note = 1 ~> by_note
SELECT COUNT(*) FROM t FORCE INDEX (by_note) WHERE note = 1 => 60
b> EXPLAIN SELECT * FROM t WHERE note = 1 !~> by_note
SET optimizer_switch = DEFAULT
SELECT COUNT(*) FROM t FORCE INDEX (by_note) WHERE note = 1 => error 1176
SET optimizer_switch = 'use_invisible_indexes' => error 1231
