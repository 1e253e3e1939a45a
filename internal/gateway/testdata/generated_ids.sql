-- Gateway b stores explicit values in the block from which gateway a generates.
CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(9) UNIQUE, parent_id BIGINT)
INSERT INTO t (name) VALUES ('a')
b> INSERT INTO t SELECT MAX(id) + 1, 'b', NULL FROM t
REPLACE INTO t (name) VALUES ('c')
b> INSERT INTO t SELECT MAX(id) + 1, 'd', NULL FROM t
INSERT INTO t (name) VALUES ('e') ON DUPLICATE KEY UPDATE name = 'wrong'
b> INSERT INTO t SELECT MAX(id) + 2, 'f', NULL FROM t
INSERT IGNORE INTO t (name) VALUES ('g'), ('h')
b> INSERT INTO t SELECT MAX(id) + 1, 'i', NULL FROM t
BEGIN
INSERT INTO t (name) VALUES ('j')
COMMIT
b> UPDATE t SET id = id + 1 WHERE name = 'j'
SELECT LAST_INSERT_ID(777) => 777
INSERT INTO t (name, parent_id) VALUES ('k', LAST_INSERT_ID())
SELECT GROUP_CONCAT(name ORDER BY id), MAX(parent_id) FROM t => a,b,c,d,e,f,g,h,i,j,k,777
SELECT name FROM t WHERE id = LAST_INSERT_ID() => k

-- The column leads a unique index, and a key that is not unique in it.
CREATE TABLE u (name INT PRIMARY KEY, id INT AUTO_INCREMENT, UNIQUE KEY (id))
INSERT INTO u (name) VALUES (1)
b> INSERT INTO u VALUES (2, 2)
INSERT INTO u (name) VALUES (3)
SELECT COUNT(DISTINCT id) FROM u => 3
CREATE TABLE n (id INT AUTO_INCREMENT, day INT, PRIMARY KEY (id, day))
INSERT INTO n (day) VALUES (1)
b> INSERT INTO n VALUES (2, 2)
INSERT INTO n (day) VALUES (3)
SELECT COUNT(DISTINCT id) FROM n => 3

-- The first value is generated under the session's own table lock.
CREATE TABLE locked (id INT AUTO_INCREMENT PRIMARY KEY)
CREATE TABLE unkeyed (v INT)
LOCK TABLES locked WRITE, unkeyed WRITE
INSERT INTO locked VALUES (NULL)
INSERT INTO unkeyed VALUES (1), (2)
UNLOCK TABLES
SELECT COUNT(*) FROM locked, unkeyed => 2

-- A failed statement leaves the session's state as it was.
SELECT LAST_INSERT_ID(5) => 5
INSERT INTO t (name) VALUES ('new'), ('a') => error 1062
SELECT LAST_INSERT_ID(), ROW_COUNT() => 5,-1
SET @counter = 1
SET @counter = @counter + 1, @other = (SELECT id FROM t) => error 1242
SELECT @counter => 1
