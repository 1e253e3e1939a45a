-- A warning of an index expression is an error in strict mode. The results are those of MySQL 8.4.
CREATE TABLE accounts (id INT PRIMARY KEY, visits INT, profile JSON, UNIQUE KEY handle ((CAST(profile->>'$.handle' AS CHAR(8)))))
INSERT INTO accounts VALUES (1, 0, '{"handle": "northern"}'), (2, 0, '{"handle": "south"}')
INSERT INTO accounts VALUES (3, 0, '{"handle": "westernmost"}') => error 3751
REPLACE INTO accounts VALUES (3, 0, '{"handle": "northern-lights"}') => error 3751
REPLACE INTO accounts VALUES (3, 0, '{"handle": "northern-lights"}'), (3, 0, '{"handle": "west"}') => error 3751
INSERT INTO accounts VALUES (3, 0, '{"handle": "northern-lights"}') ON DUPLICATE KEY UPDATE visits = 9 => error 3751
INSERT INTO accounts VALUES (2, 0, '{}') ON DUPLICATE KEY UPDATE profile = '{"handle": "southernmost"}' => error 3751
UPDATE accounts SET profile = '{"handle": "southernmost"}' WHERE id = 2 => error 3751
BEGIN
REPLACE INTO accounts SELECT 3, 0, '{"handle": "northern-lights"}' => error 3751
COMMIT
SELECT id, visits, profile->>'$.handle' FROM accounts ORDER BY id => 1,0,northern | 2,0,south

-- IGNORE and other modes store the row, which stays readable and removable. MySQL fails its UPDATE and DELETE in strict mode.
INSERT IGNORE INTO accounts VALUES (3, 0, '{"handle": "westernmost"}')
SHOW WARNINGS ~> Warning,3751,.*handle
SET sql_mode = ''
INSERT INTO accounts VALUES (4, 0, '{"handle": "easternmost"}'), (5, 0, '{"handle": "uppermost"}')
SET sql_mode = DEFAULT
SELECT id FROM accounts WHERE CAST(profile->>'$.handle' AS CHAR(8)) = 'westernm' => 3
UPDATE accounts SET visits = 1 WHERE id = 3
UPDATE accounts SET profile = '{"handle": "east"}' WHERE id = 4
DELETE FROM accounts WHERE id = 5
INSERT INTO accounts VALUES (6, 0, '{"handle": "easternm"}'), (7, 0, '{"handle": "uppermos"}')
SELECT id, visits FROM accounts ORDER BY id => 1,0 | 2,0 | 3,1 | 4,0 | 6,0 | 7,0

CREATE TABLE ratios (id INT PRIMARY KEY, a INT, b INT, KEY ((a / b)))
INSERT INTO ratios VALUES (1, 1, 0) => error 1365
CREATE TABLE scores (doc JSON, amount INT, KEY ((CAST(doc->'$.n' AS UNSIGNED))), KEY ((CAST(amount AS DECIMAL(4,1)))))
INSERT INTO scores VALUES ('{"n": null}', 1)
INSERT INTO scores VALUES ('{}', 123456) => error 3752

CREATE TABLE sacks (id INT PRIMARY KEY, label VARCHAR(9))
INSERT INTO sacks VALUES (1, '25 kg'), (2, '30')
CREATE INDEX weight ON sacks ((CAST(label AS SIGNED))) => error 3751
ALTER TABLE sacks MODIFY id BIGINT UNSIGNED, ADD KEY ((CAST(label AS SIGNED))) => error 3751
DELETE FROM sacks WHERE id = 1
CREATE INDEX weight ON sacks ((CAST(label AS SIGNED)))
