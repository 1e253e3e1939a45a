-- The results are those of MySQL 8.4, except for error 1235.
SET time_zone = '+09:00'
CREATE TABLE v (id INT PRIMARY KEY, ts TIMESTAMP NULL, hour INT AS (HOUR(ts)), twice INT AS (hour * 2), live INT AS (IF(ts IS NULL, 1, NULL)), n INT, KEY (hour), UNIQUE (live))
INSERT INTO v (id, ts) VALUES (1, '2027-01-02 03:00:00'), (2, '2027-01-02 13:00:00'), (3, NULL)
SELECT id, twice FROM v WHERE hour = 3 => 1,6
b> SELECT id, twice FROM v WHERE hour = 18 => 1,36
SELECT id FROM v ORDER BY hour DESC LIMIT 1 => 2
SELECT MAX(hour) FROM v => 13
SELECT a.id, b.twice FROM v a LEFT JOIN v b ON b.hour = a.id ORDER BY 1 => 1,NULL | 2,NULL | 3,6
UPDATE v SET n = twice WHERE hour = 13
SELECT id, n FROM v WHERE n > 0 => 2,26
INSERT INTO v (id) VALUES (4) => error 1062
CREATE UNIQUE INDEX by_twice ON v (twice) => error 1235
ALTER TABLE v ADD CHECK (hour < 20) => error 1235
ALTER TABLE v ADD COLUMN day DATE AS (DATE(ts)) STORED => error 1235
ALTER TABLE v ADD COLUMN day DATE AS (DATE(ts)), ADD CHECK (id > 0)
CREATE TABLE s (id INT PRIMARY KEY, a TIMESTAMP NULL, b TIMESTAMP NULL, n INT, CHECK (a < b), CHECK (HOUR(a) BETWEEN 9 AND 20), day DATE AS (DATE(b)) STORED)
INSERT INTO s (id, a, b) VALUES (1, '2027-01-02 19:00:00', '2027-01-02 20:00:00'), (2, NULL, NULL)
INSERT INTO s (id, a) VALUES (3, '2027-01-02 21:00:00') => error 3819
INSERT IGNORE INTO s (id, a) VALUES (3, '2027-01-02 21:00:00')
INSERT IGNORE INTO s (id, a) VALUES (3, '2027-01-02 10:00:00') => error 1235
UPDATE s SET b = '2027-01-03 01:00:00' => error 1235
INSERT INTO s (id) VALUES (1) ON DUPLICATE KEY UPDATE b = '2027-01-04 01:00:00' => error 1235
SET time_zone = '-11:00'
UPDATE s SET n = 1
SELECT id, day FROM s ORDER BY id => 1,2027-01-02 | 2,NULL
-- A key on a TIMESTAMP with a constant for NULL has the same duplicates in each zone.
CREATE TABLE users (id INT PRIMARY KEY, email VARCHAR(9), created TIMESTAMP NULL, deleted TIMESTAMP NULL, marker TIMESTAMP AS (COALESCE(deleted, '2000-01-01')), day DATE AS (DATE(created)), saved DATE)
ALTER TABLE users ADD UNIQUE (email, marker), ADD UNIQUE (email, (COALESCE(deleted, '2000-01-01 00:00:00'))), ADD UNIQUE (id, (ISNULL(deleted))), ADD CHECK (created < deleted)
INSERT INTO users (id, email, created) VALUES (1, 'a', '2024-01-01 20:00:00')
INSERT INTO users (id, email) VALUES (2, 'a') => error 1062
UPDATE users SET deleted = '2024-02-02 00:00:00'
INSERT INTO users (id, email) VALUES (2, 'a')
INSERT INTO users (id, created) VALUES (1, '2024-01-05 20:00:00') ON DUPLICATE KEY UPDATE saved = day, email = VALUES(day) + 0
SELECT saved, email FROM users WHERE id = 1 => 2024-01-01,20240105
INSERT INTO users (id) VALUES (1) ON DUPLICATE KEY UPDATE saved = day
SELECT ROW_COUNT() => 0
ALTER TABLE s RENAME COLUMN day TO renamed
-- The key equals its constant in only one of the zones.
UPDATE users SET deleted = '1999-12-31 13:00:00', created = NULL WHERE id = 1 => error 1235
UPDATE users SET deleted = '2000-01-01 00:00:00', created = NULL WHERE id = 1 => error 1235
ALTER TABLE users RENAME COLUMN email TO address, MODIFY saved DATE FIRST
-- Other keys shift for some rows only, or lose a part of the instant.
CREATE TABLE slots (id INT PRIMARY KEY, actual TIMESTAMP NULL, planned DATETIME, day DATE AS (COALESCE(actual, '2000-01-01')), UNIQUE by_time ((COALESCE(actual, planned))))
INSERT INTO slots (id, planned) VALUES (1, '2024-01-01 10:00:00')
INSERT INTO slots (id, actual) VALUES (2, '2024-01-01 10:00:00') => error 1235
ALTER TABLE slots ADD UNIQUE (day) => error 1235
-- A definition is new also if another has its expression or had its name.
ALTER TABLE s ADD copied DATE AS (DATE(b)) STORED => error 1235
ALTER TABLE s DROP renamed, ADD renamed DATE AS (DATE(b)) STORED => error 1235
ALTER TABLE s ADD CHECK (HOUR(a) BETWEEN 9 AND 20) => error 1235
ALTER TABLE s ADD is_ordered INT AS (a < b) STORED => error 1235
CREATE TABLE visits (id INT PRIMARY KEY, at TIMESTAMP NULL, hour INT AS (HOUR(at)), twice INT AS (hour * 2) STORED, UNIQUE by_day (id, (DATE(at))))
CREATE UNIQUE INDEX other ON visits ((DATE(at))) => error 1235
ALTER TABLE visits DROP INDEX by_day, ADD UNIQUE by_day ((DATE(at))) => error 1235
ALTER TABLE visits MODIFY hour INT AS (HOUR(at) + 1) => error 1235
ALTER TABLE visits ADD note INT FIRST
-- A cascade changes no input of such a definition outside UTC.
SET time_zone = '+05:00'
CREATE TABLE owners (id INT PRIMARY KEY)
CREATE TABLE checkins (owner_id INT, at TIMESTAMP NULL, day DATE AS (DATE(at)), UNIQUE (owner_id, day), FOREIGN KEY (owner_id) REFERENCES owners (id) ON UPDATE CASCADE)
CREATE TABLE shifts (owner_id INT, at TIMESTAMP NULL, day DATE AS (IF(owner_id > 2, DATE(at), NULL)), UNIQUE (day), FOREIGN KEY (owner_id) REFERENCES owners (id) ON UPDATE CASCADE ON DELETE CASCADE)
INSERT INTO owners VALUES (1), (2)
INSERT INTO checkins (owner_id, at) VALUES (1, '2024-01-02 15:00:00')
INSERT INTO shifts (owner_id, at) VALUES (2, '2024-01-02 03:00:00')
UPDATE owners SET id = 3 WHERE id = 1
UPDATE owners SET id = 4 WHERE id = 2 => error 1235
DELETE FROM owners WHERE id = 2
-- Comparisons of TIMESTAMP columns have the results of UTC in a zone that repeats no hour.
CREATE TABLE events (id INT PRIMARY KEY, starts TIMESTAMP NULL, ends TIMESTAMP NULL, due DATETIME, hour INT AS (HOUR(starts)), seats INT)
INSERT INTO events (id, starts, ends, seats) VALUES (1, '2024-01-02 03:00:00', NULL, 1), (2, '2024-01-02 03:00:00', '2024-01-02 06:00:00', 1)
ALTER TABLE events ADD CHECK (ends IS NULL OR ends >= starts), ADD CHECK (NOT (starts > ends) AND seats > 0)
ALTER TABLE events ADD CHECK (ends IS NULL OR ends < starts) => error 3819
UPDATE events SET ends = '2024-01-02 02:00:00' => error 3819
ALTER TABLE events ADD CHECK (ends >= starts OR HOUR(ends) > 1) => error 1235
ALTER TABLE events ADD CHECK (ends >= starts OR hour > 1) => error 1235
ALTER TABLE events ADD CHECK (ends IS NULL OR ends >= due) => error 1235
ALTER TABLE events ADD CHECK (ends BETWEEN starts AND '2030-01-01') => error 1235
SET time_zone = 'Asia/Tokyo'
ALTER TABLE events ADD CHECK (ends IS NULL OR starts BETWEEN starts AND ends)
SET time_zone = 'Europe/Berlin'
ALTER TABLE events ADD CHECK (ends IS NULL OR ends > starts) => error 1235
