CREATE TABLE t (id INT PRIMARY KEY)
INSERT INTO t VALUES (1)
b> CREATE USER reader IDENTIFIED BY 'reader'
b> GRANT SELECT ON accounts.t TO reader
-- This waits for the other gateway's change, which otherwise arrives a moment later.
FLUSH PRIVILEGES
CREATE USER reader ~> error
reader> SELECT id FROM accounts.t => 1
reader> SELECT id FROM accounts.t FORCE INDEX (PRIMARY) FOR SHARE => 1
reader> INSERT INTO accounts.t VALUES (2) => error 1142
reader> CREATE INDEX i ON accounts.t (id) => error 1142
reader> DROP TABLE accounts.t => error 1142
reader> TRUNCATE TABLE accounts.t => error 1142
reader> CREATE DATABASE denied ~> error 1(142|044)
reader> CREATE USER denied ~> error 1(142|044)
reader> GRANT ALL ON *.* TO reader ~> error 1(142|044)
reader> SELECT * FROM rangefill.jobs ~> error 1(142|044)
reader> SET GLOBAL index_build_max_rows_per_second = 1 => error 1227
reader> SET @@global.index_build_max_rows_per_second = 1 => error 1227
reader> SET PERSIST max_connections = 1 => error 1227
GRANT EXECUTE, SELECT ON rangefill.* TO reader
reader> SELECT COUNT(*) >= 0 FROM rangefill.jobs => 1
reader> CALL rangefill.cancel_job(1) => error 1227
REVOKE SELECT ON accounts.t FROM reader
reader> SELECT id FROM accounts.t ~> error 1(142|044)
UPDATE mysql.user SET Super_priv = 'Y' WHERE User = 'reader' => error 1235
ALTER USER root IDENTIFIED BY 'other' => error 1235
DROP USER root => error 1235
DROP USER reader
reader> SELECT 1 => error 1045

SET GLOBAL index_build_max_rows_per_second = 1000000000
b> SELECT @@global.index_build_max_rows_per_second => 1000000000
b> SHOW VARIABLES LIKE 'index_build%' => index_build_max_rows_per_second,1000000000
SET GLOBAL index_build_max_rows_per_second = -1 => error 1231
SET GLOBAL index_build_max_rows_per_second = 'fast' => error 1231
SET index_build_max_rows_per_second = 1 ~> error
SET GLOBAL index_build_max_rows_per_second = DEFAULT
SELECT @@index_build_max_rows_per_second => 0
SET GLOBAL bulk_cpu_percent = 0 => error 1231
SET GLOBAL bulk_link_bytes_per_second = 1000 => error 1231
SET GLOBAL bulk_link_bytes_per_second = 0
SET GLOBAL bulk_cpu_percent = 70
b> SHOW VARIABLES LIKE 'bulk_cpu%' => bulk_cpu_percent,70
SET GLOBAL bulk_cpu_percent = DEFAULT
SELECT @@bulk_cpu_percent => 50
SET GLOBAL max_connections = 1 => error 1235
