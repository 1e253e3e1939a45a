-- Each line is a statement for the cluster. After each paragraph, the replica must have the same tables.
CREATE TABLE parent (id INT PRIMARY KEY, code VARCHAR(9) NOT NULL, rank_number INT, UNIQUE KEY by_code (code), UNIQUE KEY by_rank (rank_number), CHECK (id >= 0))
CREATE TABLE child (id INT AUTO_INCREMENT PRIMARY KEY, parent_id INT, code VARCHAR(9), FOREIGN KEY (parent_id) REFERENCES parent (id) ON DELETE CASCADE ON UPDATE CASCADE, FOREIGN KEY (code) REFERENCES parent (code) ON DELETE SET NULL ON UPDATE CASCADE)
CREATE TABLE unkeyed (amount INT, note TEXT)
CREATE TABLE sharded (id INT PRIMARY KEY, amount INT, UNIQUE KEY (amount) SECONDARY_ENGINE_ATTRIBUTE '{"shards": 2}') PARTITION BY KEY () PARTITIONS 3
CREATE TABLE `odd ``name é` (`a b` INT PRIMARY KEY COMMENT 'it''s \\', kind ENUM('x''', 'y\\') DEFAULT 'y\\') COMMENT '*/ ;' CHARSET latin1
INSERT INTO parent VALUES (1, 'a', 1), (2, 'b', 2), (3, 'c', 3), (4, 'd', 4), (5, 'e', NULL)
INSERT INTO child (parent_id, code) VALUES (1, 'b'), (2, 'a'), (3, 'c'), (4, 'a')
INSERT INTO unkeyed VALUES (1, 'same'), (1, 'same'), (2, NULL), (3, 'gone')
INSERT INTO sharded VALUES (1, 10), (2, 20), (3, 30)
INSERT INTO `odd ``name é` (`a b`) VALUES (1)
-- Chains and cycles of unique values, cascades, a moved key and equal rows.
UPDATE parent SET rank_number = rank_number + 1 ORDER BY rank_number DESC
UPDATE parent SET rank_number = rank_number - 1 ORDER BY rank_number
BEGIN
UPDATE parent SET code = 'z', rank_number = NULL WHERE id = 1
UPDATE parent SET code = 'A', rank_number = 9 WHERE id = 2
UPDATE parent SET rank_number = 1 WHERE id = 3
UPDATE parent SET code = 'B', rank_number = 3 WHERE id = 1
COMMIT
UPDATE parent SET id = 7 WHERE id = 3
DELETE FROM parent WHERE id = 2
REPLACE INTO sharded VALUES (4, 10), (2, 30)
UPDATE unkeyed SET amount = 5 WHERE amount = 1 LIMIT 1
DELETE FROM unkeyed WHERE amount = 3
CREATE TABLE scanned (number INT, UNIQUE KEY (number))
INSERT INTO scanned VALUES (1), (2), (3), (4)
UPDATE scanned SET number = number + 1 ORDER BY number DESC
UPDATE scanned SET number = number - 1 ORDER BY number

-- The rows keep the values that they got here, although the replica runs later and in UTC.
SET time_zone = '+05:30'
ALTER TABLE parent ADD created DATETIME(6) NOT NULL DEFAULT CURRENT_TIMESTAMP(6) ON UPDATE CURRENT_TIMESTAMP(6) FIRST, ADD seen TIMESTAMP(3) DEFAULT CURRENT_TIMESTAMP(3), ADD fixed TIMESTAMP DEFAULT '2020-01-01 00:00:00'
SET time_zone = '+00:00'
ALTER TABLE parent ADD tags JSON DEFAULT (JSON_ARRAY(1, 'é')), ADD label TEXT DEFAULT (CONCAT('a', 'b')), ADD today DATE DEFAULT (CURRENT_DATE), ADD raw BLOB DEFAULT (x'00ff'), ADD ratio FLOAT DEFAULT (1 / 3), ADD required INT NOT NULL
ALTER TABLE parent ADD doubled INT AS (id * 2) VIRTUAL, ADD copied INT DEFAULT (rank_number + 1), ADD tripled INT AS (id * 3) STORED
ALTER TABLE scanned ADD typed JSON DEFAULT (JSON_OBJECT('a', 1.50, 'b', JSON_ARRAY(1e0, -2, TRUE, NULL, 'x', CAST(7 AS UNSIGNED), DATE '2020-01-02', CAST('-1:02:03.5' AS TIME(1)), NOW(6)))), ADD plain JSON DEFAULT (CAST(2.50 AS JSON))
CREATE VIEW element_types AS SELECT JSON_TYPE(typed->'$.b[5]') AS number, JSON_TYPE(typed->'$.b[6]') AS day, JSON_TYPE(typed->'$.b[7]') AS duration FROM scanned
INSERT INTO parent (id, code, required) VALUES (8, 'h', 1)
SET sql_mode = 'ANSI_QUOTES,PIPES_AS_CONCAT'
ALTER TABLE "unkeyed" ADD "day" DATE NOT NULL DEFAULT '0000-00-00', ADD path VARCHAR(9) DEFAULT 'a\\b', ADD joined TEXT AS (note || '!')
SET sql_mode = DEFAULT

CREATE INDEX by_label ON parent (label(3), id DESC) COMMENT 'a prefix'
CREATE UNIQUE INDEX by_lower ON parent ((LOWER(code)))
ALTER TABLE parent RENAME INDEX by_label TO by_rank, RENAME INDEX by_rank TO by_label
ALTER TABLE parent ALTER INDEX by_rank INVISIBLE
ALTER TABLE parent DROP INDEX by_lower, ADD INDEX by_lower ((UPPER(code)))
DROP INDEX by_label ON parent
UPDATE parent SET rank_number = 1
ALTER TABLE parent RENAME COLUMN id TO parent_key, DROP doubled, DROP tripled, DROP CHECK parent_chk_1
ALTER TABLE child RENAME COLUMN parent_id TO owner_id, ADD note_length INT DEFAULT 1, AUTO_INCREMENT = 100, COMMENT 'changed'
ALTER TABLE child ADD CONSTRAINT positive CHECK (note_length > 0) NOT ENFORCED
ALTER TABLE child ALTER CHECK positive ENFORCED, DROP FOREIGN KEY child_ibfk_2
ALTER TABLE child ADD CONSTRAINT named FOREIGN KEY (code) REFERENCES parent (code)
ALTER TABLE sharded REMOVE PARTITIONING
ALTER TABLE sharded MODIFY amount DECIMAL(9,2) NOT NULL FIRST, DROP PRIMARY KEY, ADD PRIMARY KEY (amount, id)
ALTER TABLE sharded FORCE
ALTER TABLE `odd ``name é` CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_bin
ALTER TABLE `odd ``name é` DEFAULT CHARSET ascii, ADD later VARCHAR(3), ALTER kind DROP DEFAULT
ALTER TABLE unkeyed ADD id BIGINT AUTO_INCREMENT PRIMARY KEY FIRST
UPDATE unkeyed SET amount = id
DELETE FROM parent WHERE parent_key = 4

CREATE VIEW totals (owner, total) AS SELECT owner_id, COUNT(*) FROM child GROUP BY owner_id
CREATE SQL SECURITY INVOKER VIEW joined AS SELECT c.*, total + 1, 'é' FROM child AS c JOIN totals ON owner = owner_id
CREATE TABLE Cased (id INT, FOREIGN KEY (ID) REFERENCES CHANGED.CHILD (ID))
INSERT INTO CASED VALUES (NULL)
CREATE VIEW brief AS SELECT 1
ALTER VIEW BRIEF AS SELECT 2 AS two
CREATE VIEW dropped AS SELECT 1
DROP VIEW dropped
CREATE TABLE copied SELECT * FROM sharded
CREATE TABLE similar LIKE child
RENAME TABLE copied TO spare, sharded TO copied, spare TO sharded
RENAME TABLE parent TO ancestor
INSERT INTO copied VALUES (1, 1)
TRUNCATE sharded
INSERT INTO sharded VALUES (2, 2)
CREATE DATABASE other COLLATE latin1_bin
RENAME TABLE similar TO other.moved
CREATE VIEW other.outside AS SELECT id FROM other.moved
DROP DATABASE other
DROP TABLE unkeyed
CREATE TABLE unkeyed (replaced INT)
INSERT INTO unkeyed VALUES (1)
