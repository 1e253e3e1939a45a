CREATE TABLE t (id INT PRIMARY KEY, v INT, document JSON)
INSERT INTO t VALUES (1, 1, NULL) RETURNING id => error 1235
UPDATE t SET v = 2 RETURNING id => error 1064
DELETE FROM t RETURNING id => error 1064
SELECT COUNT(*) FROM t => 0

SELECT * FROM t FOR SYSTEM_TIME ALL => error 1235
SELECT * FROM t PARTITION (p0) => error 1235
SET TRANSACTION ISOLATION LEVEL READ UNCOMMITTED => error 1231
SET SESSION transaction_isolation = 'READ-UNCOMMITTED' => error 1231
SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ
SET auto_increment_increment = 2 => error 1231
SET sql_safe_updates = 1 => error 1231
FLUSH TABLES WITH READ LOCK ~> error
CHECK TABLE t => error 1235
ANALYZE TABLE t => error 1235
EXPLAIN FORMAT=TRADITIONAL SELECT 1 => error 1235

CREATE TABLE u (id INT PRIMARY KEY) PARTITION BY HASH (id) PARTITIONS 4 => error 1235
CREATE TABLE u (id INT PRIMARY KEY, v INT INVISIBLE) => error 1235
CREATE TABLE u (id INT ZEROFILL) => error 1235
CREATE TABLE u (id INT, p POINT) => error 1235
CREATE TABLE u (id INT) ENGINE=MEMORY => error 1286
CREATE TABLE u (id INT, v TEXT, FULLTEXT KEY (v)) => error 1235
CREATE TABLE u AS SELECT 1 => error 1235
CREATE TEMPORARY TABLE u (id INT) => error 1235
CREATE TRIGGER u BEFORE INSERT ON t FOR EACH ROW SET NEW.v = 1 => error 1235
CREATE PROCEDURE u() SELECT 1 => error 1235
ALTER TABLE t ENGINE=MEMORY => error 1286
ALTER TABLE t DROP PRIMARY KEY => error 1235
ALTER TABLE t ADD INDEX (v), ALGORITHM=COPY => error 1235
CREATE INDEX i ON t (v) LOCK=EXCLUSIVE => error 1235
CREATE INDEX i USING HASH ON t (v) => error 1235
CREATE INDEX i ON t (document) ~> error .*JSON
CREATE INDEX i ON t (missing) => error 1072
CREATE INDEX i ON t (v, v) => error 1060
CREATE INDEX i ON t (v(2)) => error 1089
CREATE INDEX i ON t ((v + RAND())) ~> error .*deterministic
SHOW TABLES => t
SHOW INDEX FROM t WHERE Key_name <> 'PRIMARY' =>

-- Clients cannot reach the gateway's files.
SELECT LOAD_FILE('rangefill-test-file') => error 1235
SELECT 1 INTO OUTFILE 'rangefill-test-file' => error 1235
SELECT 1 INTO DUMPFILE 'rangefill-test-file' => error 1235
LOAD DATA INFILE 'rangefill-test-file' INTO TABLE t => error 1235
SET GLOBAL secure_file_priv = '' ~> error
SELECT @@secure_file_priv => /dev/null
SELECT (SELECT SUM(outside.n)) FROM (SELECT 1 AS n) outside => error 1235
SELECT SQL_CALC_FOUND_ROWS 1 UNION SELECT 2 LIMIT 1 => error 1235
SELECT /*+ SET_VAR(group_concat_max_len = 4) */ 1 => error 1235
SELECT * FROM JSON_TABLE('["x"]', '$[*]' COLUMNS (n INT PATH '$')) numbers => error 1235
SELECT 1 / 3 UNION SELECT DATE('2024-01-31') => error 1235
