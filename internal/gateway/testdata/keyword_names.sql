-- The results are those of MySQL 8.4, except for the plans.
CREATE TABLE plan (position INT PRIMARY KEY, copy INT, shared JSON, invisible INT, next INT AS (copy + 1), KEY comment (copy), KEY file (invisible), CHECK (copy > 0))
CREATE TABLE format (position INT, exclusive INT DEFAULT (position), CONSTRAINT event FOREIGN KEY (position) REFERENCES plan (position))
ALTER TABLE format ADD vector INT AFTER position, ADD INDEX first (vector)
INSERT INTO plan (position, copy, shared) VALUES (1, 2, '{"a": 3}'), (2, 3, NULL)
INSERT INTO format (position, vector) VALUES (1, 5)
UPDATE plan SET copy = copy + 1 WHERE copy = 3
SELECT plan.copy, next, shared->>'$.a', exclusive FROM plan JOIN format USING (position) WHERE copy > 1 => 2,3,3,1
SELECT `copy + 1` FROM (SELECT copy + 1 FROM plan) account ORDER BY 1 => 3 | 5
CREATE VIEW process AS SELECT copy, next AS off FROM plan
SELECT off FROM process WHERE copy = 4 => 5
DELETE FROM plan AS password WHERE copy = 4
SELECT copy FROM plan WHERE => error 1064
SELECT POSITION(copy, 1) FROM plan => error 1064
CREATE TABLE order (id INT) => error 1064
CREATE TABLE hidden (invisible INT, n INT INVISIBLE) => error 1235
-- A hint for an order does not restrict the search.
SELECT copy FROM plan USE INDEX FOR ORDER BY (comment) IGNORE KEY FOR GROUP BY (file, PRIMARY) ORDER BY copy => 2
EXPLAIN SELECT * FROM plan IGNORE INDEX FOR ORDER BY (PRIMARY) FORCE INDEX FOR GROUP BY (file) WHERE position = 1 ~> index: PRIMARY, 1 key spans
EXPLAIN SELECT * FROM plan FORCE INDEX FOR JOIN (file) WHERE position = 1 ~> index: file
EXPLAIN SELECT * FROM plan FORCE INDEX (comment) FORCE INDEX (file) IGNORE INDEX (comment) WHERE copy = 2 ~> index: file
EXPLAIN SELECT copy FROM plan IGNORE INDEX (file) IGNORE INDEX (comment) WHERE copy = 2 ~> index: PRIMARY
EXPLAIN SELECT copy FROM plan USE INDEX FOR JOIN () WHERE copy = 2 ~> index: PRIMARY
SELECT 1 FROM plan USE INDEX FOR JOIN (missing) => error 1176
SELECT 1 FROM plan USE INDEX FOR ORDER BY (missing) => error 1176
SELECT 1 FROM plan FORCE INDEX (file) IGNORE INDEX FOR GROUP BY (missing) => error 1176
SELECT 1 FROM plan USE INDEX (file) IGNORE INDEX (missing) => error 1176
SELECT 1 FROM plan FORCE INDEX (file, missing) IGNORE INDEX (missing) => error 1176
UPDATE plan USE INDEX () IGNORE INDEX (missing) SET copy = 9 => error 1176
CREATE VIEW hinted AS SELECT copy FROM plan USE INDEX FOR ORDER BY (missing) => error 1176
CREATE VIEW hinted AS SELECT a.copy FROM plan a USE INDEX FOR ORDER BY (comment) JOIN plan b USE INDEX (file) IGNORE INDEX (comment)
SELECT (SELECT copy FROM plan USE INDEX FOR ORDER BY ()), (SELECT copy FROM plan USE INDEX FOR GROUP BY (`FILE`)), copy FROM hinted => 2,2,2
WITH copies AS (SELECT copy FROM plan) SELECT copy FROM copies USE INDEX FOR ORDER BY (missing) => 2
SELECT 1 FROM plan FORCE INDEX FOR ORDER BY () => error 1064
-- MySQL's dump has these forms.
CREATE VIEW tags AS select `x`.`a`, `x`.`b` from json_table('["A"]', '$[*]' columns (`a` varchar(10) character set utf8mb4 path '$', `b` text character set latin1 collate latin1_bin path '$')) `x`
SELECT a, COLLATION(a), COLLATION(b) FROM tags WHERE a = 'a' => A,utf8mb4_0900_ai_ci,latin1_bin
CREATE TABLE copied AS SELECT copy FROM plan USE INDEX FOR ORDER BY (comment)
SELECT copy FROM copied => 2
