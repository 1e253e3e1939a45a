-- The results are those of MySQL 8.4, except for error 1235.
CREATE TABLE t (source DOUBLE, exact DECIMAL(3,1), year_value YEAR AS (exact) STORED, bits BIT(8) AS (source), KEY (bits))
INSERT INTO t (source, exact) VALUES (20.7, 20.7)
SELECT year_value, bits + 0 FROM t => 2021,20
ALTER TABLE t MODIFY exact DOUBLE
SELECT year_value, bits + 0 FROM t WHERE bits = 20 => 2020,20
ALTER TABLE t ADD a YEAR DEFAULT (source), ADD b BIT(8) DEFAULT (source), ADD c YEAR DEFAULT (2020.7e0), ADD d YEAR DEFAULT 2020.7e0, ADD e YEAR AS (source) STORED
INSERT INTO t (source) VALUES (20.7)
SELECT a, b + 0, c, d, e FROM t => 2020,20,2020,2020,2020 | 2020,20,2020,2020,2020
CREATE TABLE copied LIKE t
INSERT INTO copied (source, exact) VALUES (20.7, 20.7)
SELECT year_value, bits + 0, e FROM copied => 2020,20,2020
-- MySQL accepts the next two statements, and then rounds.
ALTER TABLE copied MODIFY exact DECIMAL(3,1) => error 1235
ALTER TABLE copied MODIFY source DECIMAL(3,1), MODIFY e YEAR AS (source) STORED => error 1235
ALTER TABLE copied MODIFY source FLOAT
ALTER TABLE copied MODIFY exact DECIMAL(3,1), MODIFY year_value YEAR AS (exact) STORED
SELECT year_value, bits + 0, e FROM copied => 2021,20,2020
