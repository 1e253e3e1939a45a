-- Statements that differ only in their literals share a plan.
CREATE TABLE t (id BIGINT AUTO_INCREMENT PRIMARY KEY, k INT, name VARCHAR(9), KEY (name))
INSERT INTO t VALUES (5, 0, 'a')
INSERT INTO t VALUES (0, -1, 'why?')
SELECT LAST_INSERT_ID() => 6
INSERT INTO t VALUES (8, 2147483648, '') => error 1264
INSERT INTO t VALUES (8, 3, '/* 1 */')
INSERT INTO t (name, k) VALUES ('it''s', 0)
INSERT INTO t (k, name) VALUES (0, 'B')
SELECT LAST_INSERT_ID(), ROW_COUNT() => 10,1
SELECT id, k, name FROM t WHERE id > 0 => 5,0,a | 6,-1,why? | 8,3,/* 1 */ | 9,0,it's | 10,0,B
SELECT id, k, name FROM t WHERE id > 9 => 10,0,B
SELECT FOUND_ROWS() => 1
SELECT id, k FROM t WHERE id < 9 ORDER BY 2 LIMIT 1 => 6,-1
SELECT id, k FROM t WHERE id < 9 ORDER BY 1 LIMIT 2 => 5,0 | 6,-1
SELECT id FROM t WHERE id = 7 -1 => 6
SELECT id FROM t WHERE id = 7 -2 /* 3 */ => 5
SELECT id FROM t WHERE id = 5 /*! + 1 */ => 6
SELECT id FROM t WHERE name = _binary 'B' => 10
SELECT id FROM t WHERE name = 'wh' 'y?' => 6
SELECT id FROM t WHERE id = ? ~> ^error
SELECT id FROM t WHERE id = 5 5 ~> ^error 1064 .*near '5'

-- A long list is hashed for each execution.
SELECT id FROM t WHERE id IN (1, 2, 3, 4, 5, 6, 7, 11) => 5 | 6
SELECT id FROM t WHERE id IN (1, 2, 3, 4, 8, 9, 7, 11) => 8 | 9
SELECT id FROM t WHERE k NOT IN (1, 2, 0, 4, 5, 6, 7, 11) => 6 | 8
SELECT id FROM t WHERE k NOT IN (1, 2, 0, 4, 5, 6, 7, NULL) =>
SELECT id FROM t WHERE id IN ('1', '2', '3', '4', '05', '6', '7', '11') => 5 | 6
SELECT id FROM t WHERE id IN ('1', '2', '3', '4', '5.0', '8.5', '7', '11') => 5
SELECT id FROM t WHERE name IN ('Ä', 'b', 'c', 'd', 'e', 'f', 'g', 'why? ') => 5 | 10
SELECT id FROM t WHERE name IN ('z', 'y', 'c', 'd', 'e', 'f', 'g', 'WHY?') => 6
SELECT id % 4, -id % 5, k % 0, 18446744073709551615 % id FROM t WHERE id < 7 => 1,0,NULL,0 | 2,-1,NULL,3

-- A parameter is signed, but the product with an unsigned column is not.
CREATE TABLE counters (n INT UNSIGNED PRIMARY KEY)
INSERT INTO counters VALUES (4000000000)
SELECT n FROM counters WHERE n * 4000000000 > 1 => 4000000000
