-- test/differential compares the statements of one session with MySQL.
CREATE TABLE p (id INT PRIMARY KEY, code INT UNIQUE, n INT)
INSERT INTO p VALUES (1, 1, 0), (2, 2, 0), (3, 3, 0), (4, 4, 0), (5, 5, 0)

-- A new child table waits for the parent's older writers, and fails none.
b> BEGIN
b> UPDATE p SET n = 1 WHERE id = 1
CREATE TABLE c (id INT PRIMARY KEY, a INT, code INT, FOREIGN KEY (a) REFERENCES p (id), FOREIGN KEY (code) REFERENCES p (code) ON DELETE CASCADE) &
b> DELETE FROM p WHERE id = 5
b> COMMIT
WAIT
SHOW CREATE TABLE c ~> KEY `code` \(`code`\),\n  CONSTRAINT `c_ibfk_1` FOREIGN KEY \(`a`\) REFERENCES `p` \(`id`\),\n.*\(`code`\) ON DELETE CASCADE\n

-- The children of one parent do not wait for each other.
BEGIN
INSERT INTO c VALUES (1, 1, 2)
b> INSERT INTO c VALUES (2, NULL, 2)
COMMIT

-- A deletion waits for an uncommitted child, and then finds it.
BEGIN
INSERT INTO c VALUES (3, 3, NULL)
b> DELETE FROM p WHERE id = 3 &
COMMIT
b> WAIT => error 1451
BEGIN
INSERT INTO c VALUES (4, NULL, 2)
b> BEGIN
b> DELETE FROM p WHERE code = 2 &
COMMIT
b> WAIT

-- A child waits for an uncommitted deletion or insertion of its parent.
INSERT INTO c VALUES (5, NULL, 2) &
b> COMMIT
WAIT => error 1452
b> BEGIN
b> INSERT INTO p VALUES (6, 6, 0)
BEGIN
INSERT INTO c VALUES (6, 6, NULL) &
b> COMMIT
WAIT
COMMIT
SELECT id FROM c => 3 | 6

-- The checks read the latest commits, and a child is no change of its parent.
BEGIN
SELECT COUNT(*) FROM p JOIN c ON c.a = p.id => 2
SELECT n FROM p WHERE id = 4 => 0
b> INSERT INTO p VALUES (7, 7, 0)
b> INSERT INTO c VALUES (4, 4, NULL)
INSERT INTO c VALUES (7, 7, NULL)
DELETE FROM p WHERE id = 4 => error 1451
UPDATE p SET n = n + 1 WHERE id = 4
COMMIT

-- The validation finds the orphan of a transaction that is older than the constraint.
CREATE TABLE late (id INT PRIMARY KEY, a INT)
b> BEGIN
b> INSERT INTO late VALUES (1, 1)
ALTER TABLE late ADD FOREIGN KEY (a) REFERENCES p (id) &
b> INSERT INTO late VALUES (2, 99)
b> COMMIT
WAIT ~> 1452.*the row 2 has no parent
SHOW CREATE TABLE late !~> KEY `a`|FOREIGN

-- The parent still lists a name when a deletion finds no such table. A later constraint waits for that deletion.
SET foreign_key_checks = 0
CREATE TABLE reused (a INT, FOREIGN KEY (a) REFERENCES q (id))
RENAME TABLE reused TO moved
SET foreign_key_checks = 1
CREATE TABLE q (id INT PRIMARY KEY)
INSERT INTO q VALUES (1)
b> BEGIN
b> DELETE FROM q
CREATE TABLE reused (a INT PRIMARY KEY, b INT, FOREIGN KEY (b) REFERENCES q (id))
INSERT INTO reused VALUES (1, NULL)
ALTER TABLE reused ADD FOREIGN KEY (a) REFERENCES q (id) &
b> SELECT SLEEP(1)
b> COMMIT
WAIT => error 1452

-- Another session's table lock delays a cascade.
b> LOCK TABLES c READ
INSERT INTO p VALUES (8, 8, 0)
b> UNLOCK TABLES
INSERT INTO c VALUES (8, NULL, 8)
b> LOCK TABLES c READ
DELETE FROM p WHERE id = 8 &
b> UNLOCK TABLES
WAIT

-- A constraint needs REFERENCES, and its checks no privilege.
CREATE USER referrer IDENTIFIED BY 'referrer'
GRANT CREATE, INSERT ON foreign_keys.own TO referrer
referrer> CREATE TABLE foreign_keys.own (a INT, FOREIGN KEY (a) REFERENCES p (id)) => error 1142
GRANT REFERENCES ON foreign_keys.p TO referrer
referrer> CREATE TABLE foreign_keys.own (a INT, FOREIGN KEY (a) REFERENCES p (id))
referrer> INSERT INTO foreign_keys.own VALUES (1)

ALTER TABLE p CHANGE code renamed INT, ADD INDEX (n) ~> 1235.*separate statements
ALTER TABLE late ADD u INT UNIQUE, ADD FOREIGN KEY (a) REFERENCES late (u) ~> 1235.*separate statements
