-- The results are those of MySQL 8.4, except for the errors.
CREATE TABLE r (id INT PRIMARY KEY, n INT, d INT, price DECIMAL(6,2), label VARCHAR(30))
INSERT INTO r VALUES (1, 1, 3, 1.5, NULL)
CREATE VIEW nested AS SELECT (SELECT n / d FROM r other WHERE other.id = r.id) x, n / d y FROM r
SELECT COUNT(*) FROM nested WHERE x = 0.3333 => 1
SELECT COUNT(*) FROM nested WHERE y = 0.3333 => 0
CREATE ALGORITHM = TEMPTABLE VIEW materialized AS SELECT n / d x FROM r
SELECT x * 3000 FROM materialized WHERE x > 0.3333 => 999.9000
CREATE ALGORITHM = TEMPTABLE VIEW limited AS SELECT n / d x FROM r LIMIT 5
SELECT COUNT(*) FROM limited WHERE x > 0.3333 => 0
UPDATE r SET label = ROUND(price, 7)
SELECT label, ROUND(n / d, 7) * 1e4, TRUNCATE(n / d, 7) * 1e4 FROM r => 1.50,3333,3333
-- An index from a dump keeps more digits, so no query uses it.
ALTER TABLE r ADD a DECIMAL(10,6) AS (ROUND(CAST(n / d AS DECIMAL(10,2)), 4)) STORED, ADD b DECIMAL(10,6) AS (ROUND(ROUND(n / d, 2) * 3, 4)), ADD c DECIMAL(10,6) DEFAULT (ROUND(n / d, 4))
SELECT a, b, c FROM r => 0.330000,0.990000,0.333300
CREATE INDEX by_limited ON r ((TRUNCATE(2 * n / d, 7)))
CREATE INDEX by_nested ON r ((ROUND(ROUND(n / d, 6) * 3, 4)))
SELECT id FROM r FORCE INDEX (by_limited) WHERE TRUNCATE(2 * n / d, 7) = 0.6666 => 1
SELECT id FROM r FORCE INDEX (by_nested) WHERE ROUND(ROUND(n / d, 6) * 3, 4) = 0.9999 => 1
SHOW CREATE TABLE r ~> TRUNCATE\(2 \* n / d, least\(7, 4, 4\)\).*\s.*ROUND\(ROUND\(n / d, least\(6, 4, 4\)\) \* 3, 4\)
CREATE INDEX by_share ON r ((ROUND(n / d, 2)))
EXPLAIN SELECT id FROM r WHERE ROUND(n / d, 2) = 0.33 ~> by_share
SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO'
CREATE INDEX by_ratio ON r ((TRUNCATE(2 * n / d, 7)))
SELECT id FROM r FORCE INDEX (by_ratio) WHERE TRUNCATE(2 * n / d, 7) = 0.6666 => 1
