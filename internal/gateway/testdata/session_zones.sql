-- The results are those of MySQL 8.4, except where noted. Session b stays in UTC.
b> SET time_zone = '+00:00'
SET time_zone = '+15:00' => error 1298
SET time_zone = 'Europe/Unknown' => error 1298
SET time_zone = '' => error 1298
SET time_zone = '+14:00', time_zone = '-13:59', time_zone = 'UTC', time_zone = DEFAULT, time_zone = 'system'
SELECT @@time_zone, @@system_time_zone => SYSTEM,UTC
SET time_zone = '+5:30'
SELECT @@time_zone, TIMESTAMPDIFF(MINUTE, UTC_TIMESTAMP(), NOW()), CURDATE() = DATE(NOW()), CURTIME() = TIME(NOW()), UTC_TIME() = TIME(UTC_TIMESTAMP), UNIX_TIMESTAMP(NOW()) = UNIX_TIMESTAMP() => +05:30,330,1,1,1,1
SET @local = NOW(), @universal = UTC_TIMESTAMP()
SELECT TIMESTAMPDIFF(MINUTE, @universal, @local) => 330
SELECT FROM_UNIXTIME(0), FROM_UNIXTIME(1.5, '%H:%i'), UNIX_TIMESTAMP('1970-01-01 05:30:01'), UNIX_TIMESTAMP('1970-01-01 05:00:00') => 1970-01-01 05:30:00,05:30,1,0
SELECT CAST('2024-01-01 00:00:00+01:00' AS DATETIME), TIMESTAMP '2024-01-01 00:00:00+00:00', '2024-01-01 00:00:00+01:00' + INTERVAL 1 DAY, DATE('2024-01-01 20:00:00+00:00') => 2024-01-01 04:30:00,2024-01-01 05:30:00,2024-01-02 04:30:00,2024-01-02
CREATE TABLE defaults (id INT PRIMARY KEY, n INT, fixed TIMESTAMP DEFAULT '2024-01-01 12:00:00', t TIMESTAMP(3) DEFAULT CURRENT_TIMESTAMP(3) ON UPDATE CURRENT_TIMESTAMP(3), d DATETIME(3) DEFAULT CURRENT_TIMESTAMP(3) ON UPDATE CURRENT_TIMESTAMP(3), later TIMESTAMP DEFAULT (fixed + INTERVAL 1 HOUR), copied DATETIME DEFAULT (fixed))
INSERT INTO defaults (id) VALUES (1)
ALTER TABLE defaults ADD added TIMESTAMP DEFAULT '2024-01-01 12:00:00', ADD added_at DATETIME DEFAULT CURRENT_TIMESTAMP
SELECT fixed, later, copied, added, TIMEDIFF(d, t), TIMESTAMPDIFF(HOUR, d, added_at) FROM defaults => 2024-01-01 12:00:00,2024-01-01 13:00:00,2024-01-01 12:00:00,2024-01-01 12:00:00,00:00:00.000,0
b> SELECT fixed, later, copied, added, TIMEDIFF(d, t) FROM defaults => 2024-01-01 06:30:00,2024-01-01 07:30:00,2024-01-01 12:00:00,2024-01-01 06:30:00,05:30:00.000
UPDATE defaults SET n = 1
b> SELECT fixed, TIMEDIFF(d, t), TIMESTAMPDIFF(HOUR, t, NOW()) FROM defaults => 2024-01-01 06:30:00,05:30:00.000,0
SHOW CREATE TABLE defaults ~> `fixed` timestamp (NULL )?DEFAULT '2024-01-01 12:00:00'
b> SHOW CREATE TABLE defaults ~> `fixed` timestamp (NULL )?DEFAULT '2024-01-01 06:30:00'
SHOW COLUMNS FROM defaults LIKE 'fixed' => fixed,timestamp,YES,,2024-01-01 12:00:00,
CREATE TABLE t (id INT PRIMARY KEY, at TIMESTAMP NULL, d DATETIME, note VARCHAR(30), KEY by_time (at))
INSERT INTO t (id, at) VALUES (0, '1970-01-01 05:30:00') => error 1292
INSERT INTO t (id, at) VALUES (0, '2038-01-19 08:44:07')
-- Rows 2 and 4 have one local time in New York.
b> INSERT INTO t (id, at) VALUES (1, '2024-11-03 04:30:00'), (2, '2024-11-03 05:30:00'), (3, '2024-11-03 06:10:00'), (4, '2024-11-03 06:30:00'), (5, '2024-11-03 07:30:00'), (6, NULL)
SELECT id FROM t WHERE at = '2024-11-03 10:00:00' => 1
SET time_zone = 'America/New_York'
SELECT id FROM t WHERE at = '2024-11-03 00:30:00' => 1
DELETE FROM t WHERE at > '2038-01-18 22:14:06'
SELECT id, at, UNIX_TIMESTAMP(at) FROM t ORDER BY at => 6,NULL,NULL | 1,2024-11-03 00:30:00,1730608200 | 2,2024-11-03 01:30:00,1730611800 | 3,2024-11-03 01:10:00,1730614200 | 4,2024-11-03 01:30:00,1730615400 | 5,2024-11-03 02:30:00,1730619000
SELECT at + 0, HOUR(at), CONCAT(at), at + INTERVAL 1 DAY, COALESCE(at, at), JSON_ARRAY(at), at = 20241103003000, at IN ('2024-11-03 00:30:00', '2024-01-01'), (at, 1) = ('2024-11-03 00:30:00', 1) FROM t WHERE id = 1 => 20241103003000,0,2024-11-03 00:30:00,2024-11-04 00:30:00,2024-11-03 00:30:00,["2024-11-03 00:30:00.000000"],1,1,1
SELECT MIN(at), MAX(at), GROUP_CONCAT(at ORDER BY id), MAX(at) > '2024-11-03 03:00:00' FROM t WHERE id IN (1, 5) => 2024-11-03 00:30:00,2024-11-03 02:30:00,2024-11-03 00:30:00,2024-11-03 02:30:00,0
SELECT at, LAG(at) OVER (ORDER BY id), MAX(at) OVER () FROM t WHERE id IN (1, 5) => 2024-11-03 00:30:00,NULL,2024-11-03 02:30:00 | 2024-11-03 02:30:00,2024-11-03 00:30:00,2024-11-03 02:30:00
SELECT at, HOUR(at) FROM t WHERE id IN (1, 5) GROUP BY at HAVING at < '2024-11-03 01:00:00' => 2024-11-03 00:30:00,0
SELECT x, HOUR(x), (SELECT at FROM t WHERE id = 5) FROM (SELECT DISTINCT at AS x FROM t WHERE id = 1) derived => 2024-11-03 00:30:00,0,2024-11-03 02:30:00
SELECT at FROM t WHERE id = 1 UNION SELECT at FROM t WHERE id = 5 UNION SELECT NULL => 2024-11-03 00:30:00 | 2024-11-03 02:30:00 | NULL
SELECT at FROM t WHERE id = 1 UNION SELECT TIMESTAMP '2024-11-03 00:30:00' => 2024-11-03 00:30:00
SELECT at FROM t WHERE id = 1 UNION SELECT 'text' => 2024-11-03 00:30:00 | text
SELECT at INTO @saved FROM t WHERE id = 1
SET @other = (SELECT at FROM t WHERE id = 1)
SELECT @saved, @other, id FROM t WHERE at = @saved => 2024-11-03 00:30:00,2024-11-03 00:30:00,1
UPDATE t SET d = at, note = at
b> SELECT at, d, note FROM t WHERE id IN (2, 4) => 2024-11-03 05:30:00,2024-11-03 01:30:00,2024-11-03 01:30:00 | 2024-11-03 06:30:00,2024-11-03 01:30:00,2024-11-03 01:30:00
SELECT a.id, b.id FROM t a JOIN t b ON a.at = b.d WHERE a.id IN (1, 5) ORDER BY 1 => 1,1 | 5,5
SELECT a.id, b.id FROM t a JOIN t b USING (at) WHERE a.id IN (1, 5) ORDER BY 1 => 1,1 | 5,5
SELECT a.id FROM t a JOIN t b ON a.at = b.d WHERE b.d = '2024-11-03 00:30:00' => 1
SELECT id FROM t WHERE d IN (SELECT at FROM t WHERE id = 1) AND at IN (SELECT d FROM t) AND at IN (SELECT at FROM t) AND d = (SELECT at FROM t WHERE id = 1) => 1
SELECT d IN (SELECT at FROM t), d < ALL (SELECT at FROM t WHERE id < 6), d NOT IN (SELECT at FROM t WHERE id < 6), d IN (SELECT at FROM t UNION SELECT at FROM t) FROM t WHERE id = 1 => 1,0,0,1
-- A key gives the answers of a scan, also in the repeated hour.
EXPLAIN SELECT id FROM t FORCE INDEX (by_time) WHERE at BETWEEN '2024-01-01' AND NOW() ~> by_time, 1 key spans
SELECT id FROM t FORCE INDEX (by_time) WHERE at = '2024-11-03 01:30:00' ORDER BY id => 2 | 4
SELECT id FROM t FORCE INDEX (by_time) WHERE at > '2024-11-03 01:20:00' ORDER BY id => 2 | 4 | 5
SELECT id FROM t FORCE INDEX (by_time) WHERE '2024-11-03 01:20:00' >= at ORDER BY id => 1 | 3
SELECT id FROM t FORCE INDEX (by_time) WHERE at BETWEEN '1900-01-01' AND '9999-12-31 23:59:59' ORDER BY id => 1 | 2 | 3 | 4 | 5
SELECT id FROM t FORCE INDEX (by_time) WHERE at = '2024-11-03 08:30:00+01:00' ORDER BY id => 5
-- Unlike in MySQL, a copy keeps the instant. A repeated local time is its first occurrence, and a skipped one is invalid.
CREATE TABLE copied (id INT PRIMARY KEY, at TIMESTAMP NULL)
INSERT INTO copied SELECT id, at FROM t WHERE id = 4
INSERT INTO copied VALUES (1, '2024-11-03 01:30:00'), (2, '2024-07-01 12:00:00+02:00'), (5, '2024-11-03 01:30:00-05:00')
INSERT INTO copied VALUES (3, '2024-03-10 02:30:00') => error 1292
INSERT IGNORE INTO copied VALUES (3, '2024-03-10 02:30:00'), (6, 0), (7, NULL)
INSERT INTO copied VALUES (7, '2024-01-01') ON DUPLICATE KEY UPDATE at = VALUES(at)
b> SELECT at FROM copied ORDER BY id => 2024-11-03 05:30:00 | 2024-07-01 10:00:00 | 2024-03-10 07:00:00 | 2024-11-03 06:30:00 | 2024-11-03 06:30:00 | 0000-00-00 00:00:00 | 2024-01-01 05:00:00
SELECT at, CONCAT(at), YEAR(at) FROM copied WHERE at = 0 => 0000-00-00 00:00:00,0000-00-00 00:00:00,0
-- Keys and stored columns hold the values of UTC, and a query computes the others in its zone.
CREATE TABLE computed (at TIMESTAMP, seconds INT, note CHAR(30), stored_hour INT AS (HOUR(at)) STORED, virtual_hour INT AS (HOUR(at)), CHECK (HOUR(at) = 17), KEY by_hour ((HOUR(at))), KEY by_date ((FROM_UNIXTIME(seconds))), KEY by_note ((CAST(note AS DATETIME))))
INSERT INTO computed (at) VALUES ('2024-01-01 12:00:00') => error 3819
b> INSERT INTO computed (at, seconds, note) VALUES ('2024-01-01 17:00:00', 86400, '2024-01-01 12:00:00+00:00')
SELECT stored_hour, virtual_hour FROM computed FORCE INDEX (by_hour) WHERE HOUR(at) = 12 => 17,12
b> SELECT stored_hour, virtual_hour FROM computed FORCE INDEX (by_hour) WHERE HOUR(at) = 17 => 17,17
SELECT COUNT(*) FROM computed FORCE INDEX (by_date) WHERE FROM_UNIXTIME(seconds) = '1970-01-01 19:00:00' => 1
b> SELECT COUNT(*) FROM computed FORCE INDEX (by_date) WHERE FROM_UNIXTIME(seconds) = '1970-01-02 00:00:00' => 1
SELECT COUNT(*) FROM computed FORCE INDEX (by_note) WHERE CAST(note AS DATETIME) = '2024-01-01 07:00:00' => 1
-- An insert outside UTC writes the entries that a query in UTC reads.
CREATE TABLE indexed (at TIMESTAMP, seconds INT, note CHAR(30), virtual_hour INT AS (HOUR(at)), KEY by_column (virtual_hour), KEY by_hour ((HOUR(at))), KEY by_date ((FROM_UNIXTIME(seconds))), KEY by_note ((CAST(note AS DATETIME))))
INSERT INTO indexed (at, seconds, note) VALUES ('2024-01-01 12:00:00', 86400, '2024-01-01 12:00:00+00:00')
SELECT virtual_hour FROM indexed FORCE INDEX (by_hour) WHERE HOUR(at) = 12 => 12
b> EXPLAIN SELECT at FROM indexed FORCE INDEX (by_hour) WHERE HOUR(at) = 17 ~> by_hour, 1 key spans
b> SELECT virtual_hour FROM indexed FORCE INDEX (by_hour) WHERE HOUR(at) = 17 => 17
b> SELECT COUNT(*) FROM indexed FORCE INDEX (by_column) WHERE virtual_hour = 17 => 1
b> SELECT COUNT(*) FROM indexed FORCE INDEX (by_date) WHERE FROM_UNIXTIME(seconds) = '1970-01-02 00:00:00' => 1
b> SELECT COUNT(*) FROM indexed FORCE INDEX (by_note) WHERE CAST(note AS DATETIME) = '2024-01-01 12:00:00' => 1
ALTER TABLE t MODIFY at DATETIME ~> ^error 1235 .*outside UTC
