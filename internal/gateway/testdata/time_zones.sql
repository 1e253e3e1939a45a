SELECT CONVERT_TZ('2024-07-01 12:00:00', 'UTC', 'Europe/London'), CONVERT_TZ('2024-01-01 12:00:00', 'Asia/Kolkata', 'America/New_York') => 2024-07-01 13:00:00,2024-01-01 01:30:00
-- A skipped and a repeated local time.
SELECT CONVERT_TZ('2024-03-10 02:30:00', 'America/New_York', 'UTC'), CONVERT_TZ('2024-11-03 01:30:00', 'America/New_York', '+00:00') => 2024-03-10 07:00:00,2024-11-03 05:30:00
SELECT CONVERT_TZ('2024-03-31 02:30:00', 'Europe/Berlin', 'UTC'), CONVERT_TZ('2024-10-27 02:30:00', 'Europe/Berlin', '+00:00') => 2024-03-31 01:00:00,2024-10-27 00:30:00
SELECT CONVERT_TZ('2024-07-01', 'UTC', 'Local') => error 1235
SELECT CONVERT_TZ('2024-07-01', 'Europe/Unknown', 'UTC') => error 1235
CREATE TABLE t (id INT PRIMARY KEY, at DATETIME)
INSERT INTO t VALUES (1, '2024-07-01')
CREATE INDEX by_local_time ON t ((CONVERT_TZ(at, 'UTC', 'Europe/London'))) ~> ^error .*in an index
