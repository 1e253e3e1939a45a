-- Only the mode of a dump accepts the last key.
SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO'
CREATE TABLE t (id INT PRIMARY KEY, plain DATE, indexed DATE, y YEAR, instant DATETIME, KEY (indexed), KEY ((plain = '2020-01-02T00:00:00+02:00')))
SET sql_mode = DEFAULT
INSERT INTO t VALUES (1, '2020-01-01', '2020-01-01', 2020, '2020-01-01'), (2, '2020-01-02', '2020-01-02', 2021, '2020-01-02')

-- A comparison with a DATE ignores the offset of a literal, also in a cached plan.
SELECT COUNT(*) FROM t WHERE plain >= '2020-01-01T00:00:00-05:00' => 2
SELECT id FROM t WHERE indexed = '2020-01-01' => 1
SELECT id FROM t WHERE indexed = '2020-01-02T00:00:00+02:00' => 2
SELECT id FROM t WHERE indexed = '2020-01-01T00:00:00-05:00' => 1
SELECT id FROM t WHERE indexed IN ('2020-01-02T00:00:00+02:00', '2021-01-01') => error 1235
SELECT COUNT(*) FROM t WHERE plain BETWEEN '2020-01-01T00:00:00-05:00' AND '2020-01-02T00:00:00+02:00' => 2
SELECT id FROM t WHERE (plain = '2020-01-02T00:00:00+02:00') = 1 => 2
SELECT id FROM t WHERE CASE plain WHEN '2020-01-02T00:00:00+02:00' THEN 1 END => 2
SELECT id FROM t WHERE instant = '2020-01-02T02:00:00+02:00' => 2

SELECT id FROM t WHERE y IN ('20', '21') => error 1235
SELECT id FROM t WHERE y IN ('2020', '0000', '') => 1
