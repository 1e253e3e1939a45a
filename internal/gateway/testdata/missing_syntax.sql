CREATE TABLE t (id INT PRIMARY KEY, n INT)
INSERT LOW_PRIORITY INTO t VALUES (1, 0), (2, 0), (3, 0), (4, 0)
INSERT HIGH_PRIORITY IGNORE INTO t VALUES (4, 0), (5, 0)
REPLACE DELAYED INTO t VALUES (6, 0)
UPDATE LOW_PRIORITY t SET n := 1 WHERE id = 4
DELETE FROM t AS x WHERE x.id = 1
DELETE LOW_PRIORITY QUICK FROM missing_syntax.t x WHERE EXISTS (SELECT 1 FROM (SELECT 2 AS id) t WHERE t.id < x.id) ORDER BY x.id DESC LIMIT 1
WITH c AS (SELECT 2 AS id) DELETE FROM t `a b` WHERE `a b`.id IN (SELECT id FROM c)
EXPLAIN DELETE FROM t x WHERE x.id = 3 ~> PRIMARY
PREPARE deletion FROM 'DELETE FROM t x WHERE x.id = ?; -- comment'
SET @id := 3
EXECUTE deletion USING @id
DELETE FROM t AS x WHERE t.id = 4 => error 1054
DELETE FROM t WHERE => error 1064
DELETE FROM t AS WHERE id = 4 => error 1064
DELETE FROM t AND => error 1064
DELETE FROM t 4 => error 1064
DELETE FROM t 'x' => error 1064
DELETE FROM t x USING t => error 1064
DELETE FROM t; /* unclosed => error 1064
DELETE FROM t; /*! SELECT 1 */ => error 1064
DELETE FROM t; /* comment */ SELECT 1 => error 1064
DELETE FROM t; /* comment */; SELECT 1 => error 1064
DELETE IGNORE FROM t ~> 1235.*omit IGNORE
SELECT * FROM t ORDER BY id; -- comment => 4,1 | 5,0
SELECT 1; /* comment */ ; => 1
DO RELEASE_LOCK('a') ~> 1235.*use SELECT
SELECT @n := id FROM t ~> 1235.*window function
SET @n = (@m := 1) => error 1235
SET @n := 1 1 => error 1064
DESCRIBE t id ~> 1235.*SHOW COLUMNS
CREATE USER revoked IDENTIFIED BY 'revoked'
GRANT ALL PRIVILEGES ON missing_syntax.* TO revoked
revoked> SELECT COUNT(*) FROM missing_syntax.t => 2
REVOKE ALL PRIVILEGES ON missing_syntax.* FROM revoked
revoked> SELECT COUNT(*) FROM missing_syntax.t ~> error (1044|1142)
REVOKE IF EXISTS ALL PRIVILEGES ON missing_syntax.* FROM revoked
CREATE TABLE locked (id INT PRIMARY KEY)
LOCK TABLES locked reader READ LOCAL, missing_syntax.locked `a writer` WRITE, locked WRITE
INSERT INTO locked VALUES (1)
SELECT id FROM locked reader => 1
UNLOCK TABLES
LOCK TABLES locked READ WRITE => error 1064
INSERT INTO locked SET id = 1 AS new ON DUPLICATE KEY UPDATE id = new.id => error 1235
SELECT 1 MEMBER OF ('[1]') => error 1235
