-- An equality of two tables has the result of MySQL 8.4's lookup in a key, and any other query its result without the index.
CREATE TABLE t (id INT PRIMARY KEY, ts TIMESTAMP NULL, indexed TIMESTAMP NULL, KEY (indexed))
INSERT INTO t (id, ts) VALUES (1, '2026-10-25 00:45:00'), (2, '2026-10-25 01:15:00'), (3, '2026-10-25 00:15:00'), (4, '2026-10-24 23:00:00')
UPDATE t SET indexed = ts
SET time_zone = 'Europe/Berlin'
SELECT COUNT(*) FROM t a JOIN t b USING (ts) => 4
SELECT COUNT(*) FROM t a LEFT JOIN t b ON b.indexed = a.ts => 4
SELECT COUNT(*) FROM t a JOIN t b ON a.ts <=> b.ts => 4
SELECT id FROM t WHERE indexed IN (SELECT ts FROM t WHERE id = 2) => 2
SELECT id FROM t WHERE (ts, 1) IN (SELECT ts, 1 FROM t WHERE id = 3) OR RAND() < 0 => 3
SELECT id FROM t a WHERE EXISTS (SELECT 1 FROM t b WHERE b.indexed = a.ts AND b.id = 2) => 2
SELECT id FROM t WHERE ts = '2026-10-25 02:15:00' ORDER BY id => 2 | 3
SELECT MAX(ts) FROM t => 2026-10-25 02:45:00
SELECT MAX(indexed) FROM t => 2026-10-25 02:45:00
SELECT MIN(indexed) FROM t WHERE id < 3 => 2026-10-25 02:15:00
SELECT id FROM t JOIN (SELECT MIN(ts) AS first FROM t WHERE id < 3) m ON ts = first ORDER BY id => 2 | 3
SELECT id, RANK() OVER (ORDER BY ts), COUNT(*) OVER (PARTITION BY ts) FROM t ORDER BY id => 1,3,1 | 2,4,1 | 3,2,1 | 4,1,1
SET block_scan_mode = 'EAGER'
SELECT MAX(ts), MAX(DISTINCT ts) FROM t GROUP BY id > 0 => 2026-10-25 02:45:00,2026-10-25 02:45:00
SET block_scan_mode = DEFAULT
-- The limits of the type have local times outside them.
SET time_zone = '+00:00'
INSERT INTO t (id, ts) VALUES (5, '1970-01-01 00:00:01'), (6, '2038-01-19 03:14:07')
SET time_zone = '+09:00'
SELECT ts FROM t WHERE id = 6 => 2038-01-19 12:14:07
SET time_zone = '-05:00'
SELECT MIN(ts) FROM t => 1969-12-31 19:00:01
-- Peers and partitions are adjacent rows with one local time. A frame ends before the first greater one.
SET time_zone = '+00:00'
CREATE TABLE samples (id INT PRIMARY KEY, at TIMESTAMP NULL)
INSERT INTO samples VALUES (1, '2024-11-03 04:50:00'), (2, '2024-11-03 05:30:00'), (3, '2024-11-03 05:50:00'), (4, '2024-11-03 06:10:00'), (5, '2024-11-03 06:30:00'), (6, '2024-11-03 07:10:00')
SET time_zone = 'America/New_York'
SELECT COUNT(*) OVER (ORDER BY at), RANK() OVER (ORDER BY at), PERCENT_RANK() OVER (ORDER BY at) FROM samples ORDER BY id => 1,1,0 | 2,2,0.2 | 5,3,0.4 | 5,4,0.4 | 5,5,0.4 | 6,6,1
SELECT RANK() OVER (ORDER BY at), COUNT(*) OVER (PARTITION BY at) FROM samples WHERE id IN (2, 5) => 1,2 | 1,2
SELECT MAX(id) OVER (ORDER BY at), MIN(-id) OVER (ORDER BY at) FROM samples ORDER BY id => 1,-1 | 2,-2 | 5,-5 | 1,-1 | 2,-2 | 6,-6
SELECT MAX(at) OVER (ORDER BY at) FROM samples => error 1235
SELECT MAX(id) OVER (ORDER BY at RANGE CURRENT ROW) FROM samples => error 1235
SELECT COUNT(*) OVER (ORDER BY at RANGE INTERVAL 30 MINUTE PRECEDING) FROM samples => error 1235
SELECT COUNT(*) OVER (ORDER BY at RANGE INTERVAL 30 MINUTE PRECEDING) FROM samples WHERE id NOT IN (4, 5) ORDER BY id => 1 | 1 | 2 | 2
SELECT MAX(id) OVER (ORDER BY at ROWS 1 PRECEDING) FROM samples ORDER BY id => 1 | 2 | 3 | 4 | 5 | 6
SELECT MAX(id) OVER w, SUM(id) OVER w FROM samples WINDOW w AS (ORDER BY at) => error 1235
SELECT MAX(id) OVER w, CUME_DIST() OVER w FROM samples WINDOW w AS (ORDER BY at) => error 1235
SELECT MAX(id) OVER w, MIN(-id) OVER w, RANK() OVER w > 0 FROM samples WINDOW w AS (ORDER BY at) ORDER BY id => 1,-1,1 | 2,-2,1 | 5,-5,1 | 1,-1,1 | 2,-2,1 | 6,-6,1
SELECT CUME_DIST() OVER (ORDER BY at ROWS 1 PRECEDING) FROM samples => error 1235
-- Only the first sort of one table uses instants.
SELECT MAX(id) OVER (ORDER BY at), MIN(id) OVER (ORDER BY at DESC) FROM samples ORDER BY id => 1,1 | 2,2 | 5,3 | 1,2 | 2,2 | 6,6
SELECT COUNT(*) OVER (), RANK() OVER (ORDER BY at) FROM samples ORDER BY id => 6,1 | 6,3 | 6,5 | 6,2 | 6,3 | 6,6
SELECT RANK() OVER (ORDER BY at), RANK() OVER w FROM samples WINDOW w AS (ORDER BY id) ORDER BY id => 1,1 | 3,2 | 5,3 | 2,4 | 3,5 | 6,6
SELECT RANK() OVER (w ORDER BY at) FROM samples WINDOW w AS (PARTITION BY id > 0) ORDER BY id => 1 | 3 | 5 | 2 | 3 | 6
SELECT RANK() OVER (PARTITION BY at), RANK() OVER (ORDER BY id), RANK() OVER (ORDER BY at) FROM samples ORDER BY id => 1,1,1 | 1,2,2 | 1,3,3 | 1,4,4 | 1,5,5 | 1,6,6
SELECT COUNT(*) OVER (ORDER BY a.at RANGE INTERVAL 30 MINUTE PRECEDING) FROM samples a JOIN samples b USING (id) ORDER BY id => 1 | 3 | 3 | 2 | 3 | 2
SELECT RANK() OVER (ORDER BY a.at) FROM samples a JOIN samples b ON b.id = 1 ORDER BY a.id => 1 | 2 | 3 | 4 | 5 | 6
SELECT RANK() OVER (ORDER BY at) FROM samples WHERE id IN (SELECT id FROM samples) ORDER BY id => 1 | 3 | 5 | 2 | 3 | 6
SELECT RANK() OVER (ORDER BY at) FROM (SELECT * FROM samples) merged ORDER BY id => 1 | 2 | 3 | 4 | 5 | 6
SELECT RANK() OVER (ORDER BY at) FROM (SELECT * FROM samples LIMIT 9) materialized ORDER BY id => 1 | 3 | 5 | 2 | 3 | 6
SELECT RANK() OVER (ORDER BY at) FROM samples GROUP BY id ORDER BY id => 1 | 2 | 3 | 4 | 5 | 6
SELECT RANK() OVER (ORDER BY at), COUNT(*) FROM samples GROUP BY id ORDER BY id => 1,1 | 3,1 | 5,1 | 2,1 | 3,1 | 6,1
SELECT DISTINCT id, RANK() OVER (ORDER BY at) FROM samples ORDER BY id => 1,1 | 2,2 | 3,3 | 4,4 | 5,5 | 6,6
-- An outer join to a constant row is a join, and a semi join on a constant key is none. Where that is uncertain, differing orders are rejected.
CREATE TABLE sensors (id INT PRIMARY KEY)
INSERT INTO sensors VALUES (1), (2)
SELECT RANK() OVER (ORDER BY at) FROM samples LEFT JOIN sensors ON sensors.id = 1 ORDER BY samples.id => 1 | 3 | 5 | 2 | 3 | 6
SELECT RANK() OVER (ORDER BY at) FROM samples WHERE 1 IN (SELECT id FROM sensors) ORDER BY id => 1 | 2 | 3 | 4 | 5 | 6
SELECT RANK() OVER (ORDER BY at) FROM samples LEFT JOIN sensors ON FALSE => error 1235
SELECT RANK() OVER (ORDER BY at) FROM samples LEFT JOIN sensors ON FALSE WHERE samples.id < 4 ORDER BY samples.id => 1 | 2 | 3
