-- An upsert that collides with two rows changes the one that MySQL 8.4 finds first.
CREATE TABLE declared (id INT PRIMARY KEY, a CHAR(9), UNIQUE (a(9)), b CHAR(9) UNIQUE)
INSERT INTO declared VALUES (1, 'x', 'x'), (2, 'y', 'y')
INSERT INTO declared VALUES (3, 'x', 'y') ON DUPLICATE KEY UPDATE id = -id
SELECT id FROM declared ORDER BY id => -1 | 2
INSERT INTO declared VALUES (3, 'x', 'z') ON DUPLICATE KEY UPDATE b = 'y' ~> 1062.*Duplicate entry 'y' for key 'declared.b'
INSERT INTO declared VALUES (3, 'x', 'z') ON DUPLICATE KEY UPDATE id = 2 ~> 1062.*Duplicate entry '2' for key 'declared.PRIMARY'

-- MySQL searches the key on b last until it rebuilds the table, and first afterwards.
CREATE TABLE built (id INT PRIMARY KEY, a INT UNIQUE, b INT NOT NULL, c INT)
CREATE UNIQUE INDEX b ON built (b)
CREATE UNIQUE INDEX c ON built (c)
INSERT INTO built VALUES (1, 1, 1, 1), (2, 2, 2, 2)
INSERT INTO built VALUES (3, 1, 2, 3) ON DUPLICATE KEY UPDATE id = -id => error 1235
INSERT INTO built VALUES (3, 1, 1, 2) ON DUPLICATE KEY UPDATE id = -id
INSERT IGNORE INTO built VALUES (3, 1, 2, 3)
SELECT id FROM built ORDER BY id => -1 | 2
REPLACE INTO built VALUES (3, 1, 2, 3)
SELECT id FROM built => 3

CREATE TABLE computed (id INT PRIMARY KEY, a CHAR(9), b CHAR(9) NOT NULL, UNIQUE ((LOWER(b))), UNIQUE (a))
INSERT INTO computed VALUES (1, 'x', 'x'), (2, 'y', 'y')
INSERT INTO computed VALUES (3, 'x', 'y') ON DUPLICATE KEY UPDATE id = -id => error 1235
