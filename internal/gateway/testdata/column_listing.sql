CREATE TABLE t (id INT PRIMARY KEY, a VARCHAR(9) DEFAULT 'it''s', b ENUM('x','y') COLLATE utf8mb4_bin DEFAULT 'y', c INT DEFAULT '-1', d CHAR(3) CHARACTER SET latin1 DEFAULT NULL, e DATE DEFAULT '2020-01-02', f VARCHAR(9) DEFAULT '', h BIT(2) DEFAULT b'1', i VARCHAR(40) DEFAULT (UUID()), j BOOL DEFAULT TRUE)
DESCRIBE t => id,int,NO,PRI,NULL, | a,varchar(9),YES,,it's, | b,enum('x','y'),YES,,y, | c,int,YES,,-1, | d,char(3),YES,,NULL, | e,date,YES,,2020-01-02, | f,varchar(9),YES,,, | h,bit(2),YES,,b'1', | i,varchar(40),YES,,uuid(),DEFAULT_GENERATED | j,tinyint(1),YES,,1,
SHOW FULL COLUMNS FROM t ~> a,varchar\(9\),utf8mb4_0900_ai_ci,.*'y'\),utf8mb4_bin,.*d,char\(3\),latin1_swedish_ci,
SHOW COLUMNS FROM t WHERE `Default` IS NULL => id,int,NO,PRI,NULL, | d,char(3),YES,,NULL,
SHOW COLUMNS FROM t LIKE 'a' => a,varchar(9),YES,,it's,
SET sql_mode = 'STRICT_TRANS_TABLES'
CREATE TABLE times (a DATETIME(3) DEFAULT NOW(3), b TIME DEFAULT '01:02:03', c DATETIME DEFAULT '0000-00-00 00:00:00', d DECIMAL(5,2) DEFAULT 1, e TIMESTAMP DEFAULT CURRENT_TIMESTAMP)
SET sql_mode = DEFAULT
DESCRIBE times => a,datetime(3),YES,,CURRENT_TIMESTAMP(3),DEFAULT_GENERATED | b,time,YES,,01:02:03, | c,datetime,YES,,0000-00-00 00:00:00, | d,decimal(5,2),YES,,1.00, | e,timestamp,YES,,CURRENT_TIMESTAMP,DEFAULT_GENERATED
SELECT column_default FROM information_schema.columns WHERE table_schema = DATABASE() AND table_name = 't' AND column_name = 'e' => 2020-01-02
SELECT column_default FROM information_schema.columns WHERE table_schema = DATABASE() AND table_name = 'times' ORDER BY ordinal_position => CURRENT_TIMESTAMP(3) | 01:02:03 | 0000-00-00 00:00:00 | 1.00 | CURRENT_TIMESTAMP
