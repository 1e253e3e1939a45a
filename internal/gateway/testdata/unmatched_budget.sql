CREATE TABLE events (id INT PRIMARY KEY, created INT, status INT, note VARCHAR(1000), KEY by_created (created))
INSERT INTO events WITH RECURSIVE n (i) AS (SELECT 0 UNION ALL SELECT i + 1 FROM n WHERE i < 199) SELECT a.i * 200 + b.i, a.i * 200 + b.i, b.i, NULL FROM n a, n b
UPDATE events SET status = -1 WHERE id IN (5, 6)

-- Row lookups without any match end after 1,024 rows, and a scan of 40,000 follows.
EXPLAIN ANALYZE SELECT * FROM events WHERE status = -1 ORDER BY created DESC LIMIT 2 ~> PRIMARY.*rows=41024 loops=2
SELECT * FROM events WHERE status = -1 ORDER BY created DESC LIMIT 2 => 6,6,-1,NULL | 5,5,-1,NULL
SELECT MAX(created) FROM events WHERE status = -1 => 6

-- They continue beyond 1,024 rows if some have matched.
EXPLAIN ANALYZE SELECT * FROM events WHERE status = 0 ORDER BY created DESC LIMIT 6 ~> by_created.*rows=1200 loops=1
