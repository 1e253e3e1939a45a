CREATE TABLE t (id INT PRIMARY KEY, email VARCHAR(20) COLLATE utf8mb4_0900_ai_ci, n INT NOT NULL DEFAULT 0)
INSERT INTO t (id, email) VALUES (1, 'a'), (2, 'b'), (3, NULL), (4, NULL), (5, 'A')
CREATE UNIQUE INDEX by_email ON t (email) ~> error 1062 .*Duplicate entry '[aA]' for key 't.by_email'
SHOW INDEX FROM t WHERE Key_name = 'by_email' =>
DELETE FROM t WHERE id = 5
CREATE UNIQUE INDEX by_email ON t (email)
INSERT INTO t (id, email) VALUES (5, 'Ä') ~> error 1062 .*Duplicate entry 'Ä' for key 't.by_email'
INSERT INTO t (id, email) VALUES (5, 'x'), (6, 'X') => error 1062
UPDATE t SET email = 'B' WHERE id = 1 => error 1062

-- Swaps and moves succeed, in one statement and in one transaction.
UPDATE t SET email = IF(id = 1, 'b', 'a') WHERE id <= 2
UPDATE t SET id = id + 1
BEGIN
UPDATE t SET email = NULL WHERE id = 2
UPDATE t SET email = 'b' WHERE id = 3
UPDATE t SET email = 'a' WHERE id = 2
COMMIT
SELECT id, email FROM t FORCE INDEX (by_email) => 4,NULL | 5,NULL | 2,a | 3,b

-- A change of case alone is stored.
UPDATE t SET email = 'A' WHERE email = 'a'
SELECT email FROM t FORCE INDEX (by_email) WHERE email = 'a' => A
SELECT email FROM t WHERE id = 2 => A

-- Two transactions that add one value conflict.
BEGIN
b> BEGIN
INSERT INTO t (id, email) VALUES (6, 'c')
b> INSERT INTO t (id, email) VALUES (7, 'C')
COMMIT
b> COMMIT => error 1213

INSERT IGNORE INTO t (id, email) VALUES (6, 'd'), (7, 'c'), (8, 'e'), (9, 'E')
INSERT INTO t (id, email) VALUES (10, 'e'), (11, 'f'), (12, 'F') ON DUPLICATE KEY UPDATE n = n + 1
INSERT INTO t (id, email) VALUES (11, 'g') ON DUPLICATE KEY UPDATE email = 'e' => error 1062
INSERT INTO t (id, email) VALUES (11, 'g') ON DUPLICATE KEY UPDATE n = NULL => error 1048
REPLACE INTO t (id, email) VALUES (2, 'b'), (13, 'h'), (14, 'H')
UPDATE IGNORE t SET email = 'c' WHERE id = 8
SELECT * FROM t WHERE email IS NOT NULL => 2,b,0 | 6,c,0 | 8,e,1 | 11,f,1 | 14,H,0
SELECT id FROM t FORCE INDEX (by_email) => 4 | 5 | 2 | 6 | 8 | 11 | 14

-- The duplicates of many rows are searched ahead, in batches, and must still reflect the earlier rows.
CREATE TABLE counts (id INT AUTO_INCREMENT PRIMARY KEY, word VARCHAR(9) NOT NULL UNIQUE, n INT NOT NULL)
CREATE TABLE numbers (i INT PRIMARY KEY)
INSERT INTO numbers WITH RECURSIVE r (i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM r WHERE i < 900) SELECT i FROM r
INSERT INTO counts (word, n) SELECT CONCAT('w', i), 0 FROM numbers WHERE i < 100
INSERT INTO counts (word, n) SELECT CONCAT('W', i % 300), 1 FROM numbers ON DUPLICATE KEY UPDATE n = n + 1
SELECT COUNT(*), MIN(n), MAX(n) FROM counts => 300,3,3
INSERT INTO counts (word, n) VALUES ('w1', 7), ('w1', 8) ON DUPLICATE KEY UPDATE word = 'moved'
SELECT word, n FROM counts WHERE word IN ('w1', 'moved') ORDER BY word => moved,3 | w1,8
REPLACE INTO counts VALUES (2, 'w3', 0), (3, 'w2', 0), (2, 'w4', 0)
SELECT * FROM counts WHERE id BETWEEN 2 AND 4 => 2,w4,0 | 3,w2,0
INSERT IGNORE INTO counts VALUES (2, 'x', 1), (NULL, NULL, 1), (NULL, 'y', 'text'), (NULL, 'Y', 1)
SELECT word, n FROM counts WHERE word IN ('', 'x', 'y') ORDER BY word => ,1 | y,0

-- Several indexes become public together or not at all.
ALTER TABLE t ADD INDEX plain (n), ADD UNIQUE duplicated (n), ALGORITHM=INPLACE, LOCK=NONE => error 1062
SHOW INDEX FROM t WHERE Column_name = 'n' =>
ALTER TABLE t ADD INDEX (n), ADD INDEX (n DESC, id), ADD UNIQUE (email(1))
CREATE INDEX n ON t (id) => error 1061
CREATE INDEX IF NOT EXISTS n ON t (id)
SELECT id FROM t FORCE INDEX (n_2) LIMIT 3 => 8 | 11 | 2
INSERT INTO t (id, email) VALUES (20, 'bb') ~> error 1062 .*'b' for key 't.email'
SELECT indexes, state FROM rangefill.jobs WHERE table_name = 'uniqueness.t' ORDER BY id DESC LIMIT 2 => n,n_2,email,public | plain,duplicated,rolled_back
SELECT DISTINCT kind FROM rangefill.jobs WHERE table_name = 'uniqueness.t' => index_build
