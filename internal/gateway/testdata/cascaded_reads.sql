-- The results are those of MySQL 8.4, except for errors 1235 and 3819.
CREATE TABLE users (id INT PRIMARY KEY, n INT)
CREATE TABLE posts (id INT PRIMARY KEY, author INT, editor INT, FOREIGN KEY (author) REFERENCES users (id) ON DELETE CASCADE ON UPDATE CASCADE, FOREIGN KEY (editor) REFERENCES users (id) ON DELETE SET NULL ON UPDATE CASCADE)
CREATE TABLE comments (post INT, FOREIGN KEY (post) REFERENCES posts (id) ON DELETE CASCADE)
INSERT INTO users VALUES (1, 0), (2, 0), (3, 0), (4, 0)
INSERT INTO posts VALUES (1, 1, 2), (2, 2, 1), (3, 3, 1), (4, 3, 4)
INSERT INTO comments VALUES (1), (2), (2)
DELETE FROM users WHERE (SELECT COUNT(*) FROM posts WHERE editor = users.id) >= 1 => error 1235
DELETE FROM users WHERE NOT EXISTS (SELECT 1 FROM posts WHERE author < users.id) => error 1235
DELETE FROM users WHERE EXISTS (SELECT 1 FROM posts WHERE editor = users.id) => error 1235
DELETE FROM users WHERE id IN (SELECT editor FROM posts) => error 1235
DELETE FROM users WHERE id IN (SELECT author FROM posts WHERE id = 1 UNION SELECT editor FROM posts WHERE id = 1) => error 1235
DELETE FROM users WHERE id IN (SELECT editor FROM posts GROUP BY editor HAVING COUNT(*) > 0) => error 1235
DELETE users FROM users JOIN posts ON editor = users.id => error 1235
DELETE FROM users WHERE RAND() < 2 AND NOT EXISTS (SELECT 1 FROM posts WHERE author < users.id) => error 1235
UPDATE users SET n = (SELECT COUNT(*) FROM posts WHERE author > users.id), id = id + 10 => error 1235
REPLACE INTO users VALUES (1, (SELECT COUNT(*) FROM posts)), (2, (SELECT COUNT(*) FROM posts)) => error 1235
REPLACE INTO users SELECT editor, id FROM posts => error 1235
SELECT COUNT(*), SUM(editor) FROM posts => 4,8
-- A cascade of one row changes nothing that these read for another.
BEGIN
DELETE FROM users WHERE (SELECT COUNT(*) FROM comments WHERE post = users.id) > 0
SELECT id FROM users ORDER BY id => 3 | 4
ROLLBACK
BEGIN
DELETE FROM users WHERE (SELECT COUNT(*) FROM posts WHERE author = users.id) = 1
SELECT id FROM users ORDER BY id => 3 | 4
ROLLBACK
BEGIN
DELETE FROM users WHERE (SELECT COUNT(*) FROM posts JOIN comments ON post = posts.id WHERE author = users.id) > 0
SELECT id FROM users ORDER BY id => 3 | 4
ROLLBACK
BEGIN
DELETE FROM users WHERE id IN (SELECT author FROM posts WHERE editor = 1)
DELETE FROM users WHERE id = 1 AND (SELECT COUNT(*) FROM posts WHERE editor <> users.id OR editor IS NULL) > 0
SELECT id FROM users => 4
ROLLBACK
BEGIN
DELETE FROM users WHERE id IN (SELECT author FROM posts GROUP BY author HAVING COUNT(*) = 1) AND id NOT IN (SELECT author FROM posts WHERE id > 2 UNION ALL SELECT 4)
SELECT id FROM users ORDER BY id => 3 | 4
ROLLBACK
-- MySQL materializes this derived table, and sorts these rows.
BEGIN
DELETE FROM users WHERE id IN (SELECT editor FROM (SELECT editor FROM posts) editors)
SELECT id FROM users => 3
ROLLBACK
BEGIN
DELETE FROM users WHERE EXISTS (SELECT 1 FROM posts WHERE editor = users.id) ORDER BY id
SELECT id FROM users => 3
ROLLBACK
-- The replay adds no warning, and does not draw the random numbers again.
BEGIN
DELETE FROM users WHERE IF(id = 1, RAND() < 2, RAND() < 0) AND EXISTS (SELECT 1 FROM posts WHERE author = users.id)
SELECT id FROM users ORDER BY id => 2 | 3 | 4
ROLLBACK
BEGIN
UPDATE IGNORE users SET id = id + 10 WHERE (SELECT COUNT(*) FROM posts WHERE author = users.id) + CONCAT(id, 'x') > 0
SELECT @@warning_count => 4
ROLLBACK
REPLACE INTO users VALUES (1, (SELECT COUNT(*) FROM posts))
REPLACE INTO users SELECT id + 10, author FROM posts
SELECT SUM(n) FROM users => 12
-- MySQL lets a cascade violate this constraint, and then cannot restore its dump.
CREATE TABLE shelves (id INT PRIMARY KEY)
CREATE TABLE boxes (id INT PRIMARY KEY, shelf INT, doubled INT AS (shelf * 2), CHECK (doubled < 10), FOREIGN KEY (shelf) REFERENCES shelves (id) ON UPDATE CASCADE)
INSERT INTO shelves VALUES (1)
INSERT INTO boxes (id, shelf) VALUES (1, 1)
UPDATE shelves SET id = 7 => error 3819
UPDATE shelves SET id = 4
SELECT * FROM boxes => 1,4,8
-- A new primary key checks the row's parents again.
UPDATE boxes SET id = 2
SET foreign_key_checks = 0
INSERT INTO boxes (id, shelf) VALUES (3, 3)
SET foreign_key_checks = 1
UPDATE boxes SET shelf = 3 WHERE id = 3
UPDATE boxes SET id = 4 WHERE id = 3 => error 1452
-- Reply 6 belongs to another topic than its parent.
CREATE TABLE topics (id INT PRIMARY KEY)
CREATE TABLE replies (id INT PRIMARY KEY, topic INT, parent INT, FOREIGN KEY (topic) REFERENCES topics (id) ON DELETE CASCADE, FOREIGN KEY (parent) REFERENCES replies (id) ON DELETE CASCADE)
CREATE VIEW all_replies AS SELECT * FROM replies
CREATE VIEW first_replies AS SELECT * FROM replies ORDER BY id LIMIT 3
INSERT INTO topics VALUES (1), (2), (3)
INSERT INTO replies VALUES (1, 1, NULL), (2, 1, 1), (3, 1, 2), (4, 2, NULL), (5, 2, 4), (6, 3, 4)
DELETE FROM topics WHERE (SELECT COUNT(*) FROM replies WHERE topic = topics.id) BETWEEN 1 AND 2 => error 1235
DELETE FROM topics WHERE (SELECT COUNT(*) FROM all_replies WHERE topic = topics.id) BETWEEN 1 AND 2 => error 1235
BEGIN
DELETE FROM topics WHERE (SELECT COUNT(*) FROM replies WHERE topic = topics.id) < 3
SELECT id FROM topics => 1
ROLLBACK
BEGIN
DELETE FROM topics WHERE (SELECT COUNT(*) FROM first_replies WHERE topic = topics.id) = 3
SELECT id FROM topics ORDER BY id => 2 | 3
ROLLBACK
DELETE FROM topics WHERE (SELECT COUNT(*) FROM all_replies WHERE topic = topics.id) = 3
SELECT id FROM replies ORDER BY id => 4 | 5 | 6
-- A volatile call hides no cascade.
INSERT INTO topics VALUES (1)
INSERT INTO replies VALUES (1, 1, NULL), (2, 1, 1)
DELETE FROM topics WHERE EXISTS (SELECT 1 FROM replies WHERE topic = topics.id AND SYSDATE() > '2020-01-01') => error 1235
DELETE FROM topics WHERE id IN (SELECT topic FROM replies WHERE RAND() < 2) => error 1235
DELETE FROM topics WHERE id IN (SELECT DISTINCT topic FROM replies) => error 1235
DELETE FROM topics WHERE id IN (SELECT topic FROM replies GROUP BY 1) => error 1235
DELETE FROM topics WHERE id = 9 OR id IN (SELECT topic FROM replies GROUP BY topic) => error 1235
DELETE FROM topics WHERE id IN (SELECT topic t FROM replies GROUP BY t HAVING COUNT(*) > 0) => error 1235
DELETE FROM topics WHERE id IN (SELECT replies.topic FROM replies GROUP BY topic UNION SELECT 9) => error 1235
DELETE FROM topics WHERE id IN (WITH c AS (SELECT 9 id) SELECT topic FROM replies UNION SELECT id FROM c) => error 1235
BEGIN
DELETE FROM topics WHERE id IN (WITH c AS (SELECT 9 id) SELECT DISTINCT topic FROM replies WHERE id < 6 GROUP BY 1 UNION SELECT id FROM c)
SELECT id FROM topics => 3
ROLLBACK
CREATE TABLE codes (id INT PRIMARY KEY, code VARCHAR(60) UNIQUE)
CREATE TABLE coded (id INT PRIMARY KEY, code VARCHAR(60), FOREIGN KEY (code) REFERENCES codes (code) ON UPDATE CASCADE)
INSERT INTO codes VALUES (1, 'a'), (2, 'b')
INSERT INTO coded VALUES (1, 'a'), (2, 'b')
UPDATE codes SET code = CONCAT((SELECT COUNT(*) FROM coded WHERE code <= codes.code), 'x', UUID())
UPDATE codes SET code = CHAR(96 + id)
UPDATE codes SET code = CONCAT('z', (SELECT COUNT(*) FROM coded WHERE code <= codes.code), UUID()) => error 1235
UPDATE codes SET code = CONCAT('z', (SELECT COUNT(*) FROM coded WHERE code <= codes.code), SYSDATE(6)) => error 1235
UPDATE codes SET code = CONCAT(id, (SELECT COUNT(*) FROM coded WHERE code = codes.code), SYSDATE(6))
-- Only the assignments of an UPDATE of the primary key see its cascades.
CREATE TABLE members (id INT PRIMARY KEY, inviter INT, n INT, FOREIGN KEY (inviter) REFERENCES members (id) ON DELETE SET NULL)
CREATE TABLE messages (sender INT, receiver INT, FOREIGN KEY (sender) REFERENCES members (id) ON DELETE CASCADE ON UPDATE CASCADE)
INSERT INTO members VALUES (1, NULL, 0), (2, NULL, 0), (3, NULL, NULL), (4, NULL, 0), (5, 4, 0)
INSERT INTO messages VALUES (1, 2), (2, 1), (4, NULL)
UPDATE members SET n = (SELECT COUNT(*) FROM messages WHERE sender = members.id), id = id + 100 WHERE id IN (SELECT receiver FROM messages WHERE sender < 100)
SELECT id, n FROM members WHERE id > 100 ORDER BY id => 101,1 | 102,1
-- A random sample is read once, even if the cascade changes the written table.
DELETE FROM members WHERE id IN (SELECT sender FROM (SELECT sender FROM messages WHERE sender < 102 ORDER BY RAND() LIMIT 9) sample)
SELECT id, inviter FROM members ORDER BY id => 3,NULL | 5,NULL | 102,NULL
-- A grouped list under OR is still NULL for a NULL operand.
INSERT INTO messages VALUES (5, 7)
DELETE FROM members WHERE NOT (n IN (SELECT receiver FROM messages GROUP BY receiver)) OR id = 9
SELECT id FROM members ORDER BY id => 3 | 102
-- MySQL can evaluate each list again for each row.
CREATE TABLE accounts (id INT PRIMARY KEY)
CREATE TABLE transfers (sender INT, receiver INT, FOREIGN KEY (sender) REFERENCES accounts (id) ON DELETE CASCADE)
CREATE TABLE candidates (id INT PRIMARY KEY)
INSERT INTO accounts VALUES (1), (2), (3), (4), (5)
INSERT INTO candidates VALUES (1), (2), (3)
INSERT INTO transfers VALUES (1, 2), (3, 3), (1, 1), (4, 3), (5, 3)
DELETE FROM accounts WHERE id IN (SELECT MAX(receiver) FROM transfers WHERE sender = 1 GROUP BY sender, receiver) LIMIT 100 => error 1235
DELETE FROM accounts WHERE id NOT IN (SELECT receiver FROM transfers WHERE receiver > 1 GROUP BY receiver) AND id > 0 ORDER BY id => error 1235
DELETE FROM accounts WHERE id IN (SELECT MIN(receiver) FROM transfers) LIMIT 100 => error 1235
DELETE FROM accounts WHERE id IN (SELECT id FROM candidates WHERE EXISTS (SELECT 1 FROM transfers WHERE receiver = candidates.id)) LIMIT 100 => error 1235
DELETE FROM accounts WHERE id IN (SELECT COALESCE(receiver, 0) FROM candidates LEFT JOIN transfers ON receiver = id) LIMIT 100 => error 1235
DELETE FROM accounts WHERE id IN (SELECT MAX(receiver) FROM transfers WHERE sender = 1 GROUP BY sender, receiver) => error 1235
DELETE FROM accounts WHERE id IN (SELECT id FROM candidates WHERE id IN (SELECT receiver FROM transfers)) => error 1235
DELETE FROM accounts WHERE id NOT IN (SELECT receiver FROM transfers WHERE receiver > 1) LIMIT 2 => error 1235
SELECT COUNT(*) FROM accounts => 5
-- A removal of duplicates leaves its list unchanged. A derived table is read once.
DELETE FROM accounts WHERE id NOT IN (SELECT MIN(sender) FROM transfers GROUP BY receiver) LIMIT 100
SELECT id FROM accounts ORDER BY id => 1 | 3
DELETE FROM accounts WHERE id IN (SELECT MIN(sender) FROM transfers) LIMIT 100 => error 1235
DELETE FROM accounts WHERE id IN (SELECT * FROM (SELECT MIN(sender) FROM transfers) AS listed) LIMIT 100
SELECT id FROM accounts => 3
-- The list is read once for each deleted row.
INSERT INTO accounts WITH RECURSIVE numbers AS (SELECT 10 AS n UNION ALL SELECT n + 1 FROM numbers WHERE n < 809) SELECT n FROM numbers
INSERT INTO transfers SELECT id, id + 1 FROM accounts WHERE id >= 10
DELETE FROM accounts WHERE id IN (SELECT MAX(receiver) FROM transfers GROUP BY sender) LIMIT 1000 => error 1235
DELETE FROM accounts WHERE id NOT IN (SELECT MAX(sender) FROM transfers GROUP BY sender DIV 10) LIMIT 1000
SELECT COUNT(*) FROM accounts => 81
-- A subquery after the assignment of the primary key sees the cascades of the rows before the old key.
CREATE TABLE owners (id INT PRIMARY KEY, n INT)
CREATE TABLE pets (owner INT, FOREIGN KEY (owner) REFERENCES owners (id) ON UPDATE CASCADE)
INSERT INTO owners VALUES (101, 0), (102, 0), (103, 0)
INSERT INTO pets VALUES (101), (101), (102), (103)
UPDATE owners SET id = id - 100, n = (SELECT COUNT(*) FROM pets WHERE owner < owners.id) => error 1235
UPDATE owners SET id = id + 1000, n = (SELECT COUNT(*) FROM pets WHERE owner = owners.id - 1000)
SELECT id, n FROM owners ORDER BY id => 1101,2 | 1102,1 | 1103,1
-- A row's own cascade may remove it from a grouped list.
CREATE TABLE buyers (id INT PRIMARY KEY)
CREATE TABLE purchases (id INT PRIMARY KEY, buyer INT, batch INT, FOREIGN KEY (buyer) REFERENCES buyers (id) ON DELETE CASCADE)
INSERT INTO buyers WITH RECURSIVE numbers AS (SELECT 0 AS n UNION ALL SELECT n + 1 FROM numbers WHERE n < 899) SELECT n FROM numbers
INSERT INTO purchases SELECT id, id, id DIV 3 FROM buyers
DELETE FROM buyers WHERE id IN (SELECT MIN(buyer) FROM purchases GROUP BY batch) LIMIT 250 => error 1235
DELETE FROM buyers WHERE id IN (SELECT MAX(buyer) FROM purchases GROUP BY batch) ORDER BY id DESC LIMIT 250 => error 1235
DELETE FROM buyers WHERE id IN (SELECT MAX(buyer) FROM purchases GROUP BY batch HAVING COUNT(*) > 1) ORDER BY id LIMIT 1000
SELECT COUNT(*), SUM(id % 3 = 2) FROM buyers => 600,0
DELETE FROM buyers WHERE id IN (SELECT MIN(buyer) FROM purchases GROUP BY batch HAVING COUNT(*) > 1) LIMIT 1000
SELECT COUNT(*), SUM(id % 3 = 1) FROM buyers => 300,300
-- With IN or EXISTS, MySQL's plan decides whether an UPDATE of several rows computes all values from the old row.
CREATE TABLE renumbered (id INT PRIMARY KEY, k INT, n INT, KEY (k))
INSERT INTO renumbered VALUES (1, 1, 0), (4, 4, 0)
UPDATE renumbered SET id = id + 100, n = id WHERE id IN (SELECT id FROM buyers) => error 1235
UPDATE renumbered SET k = k + 100, n = k IN (SELECT id FROM buyers) WHERE k = 2 => error 1235
UPDATE renumbered SET k = k + 1, n = k WHERE EXISTS (SELECT 1 FROM buyers WHERE buyers.id = renumbered.id) => error 1235
UPDATE renumbered SET k = k + 1, n = k WHERE id IN (SELECT id FROM buyers) ORDER BY id
SELECT k, n FROM renumbered ORDER BY id => 2,2 | 5,5
UPDATE renumbered SET k = k - 1
UPDATE renumbered SET id = id + 100, n = id WHERE id = 1 AND id IN (SELECT id FROM buyers)
UPDATE renumbered SET id = id + 100, n = id WHERE id IN (SELECT id FROM buyers) LIMIT 5
SELECT id, n FROM renumbered ORDER BY id => 101,101 | 104,104
UPDATE renumbered SET n = id, id = id + 100 WHERE k IN (SELECT id FROM buyers)
SELECT id, n FROM renumbered ORDER BY id => 201,101 | 204,104
-- A replay that would take too long is rejected without effect, and its rewrite runs.
INSERT INTO buyers WITH RECURSIVE numbers AS (SELECT 0 AS n UNION ALL SELECT n + 1 FROM numbers WHERE n < 999) SELECT 1000 * thousands.n + units.n FROM numbers units JOIN numbers thousands ON thousands.n BETWEEN 1 AND 3
INSERT INTO purchases SELECT id, id, id FROM buyers WHERE id >= 1000
DELETE FROM buyers WHERE id IN (SELECT MAX(buyer) FROM purchases GROUP BY batch) ~> error 1235.*AS listed
SELECT COUNT(*) FROM buyers => 3300
DELETE FROM buyers WHERE id IN (SELECT buyer FROM purchases WHERE buyer >= 2000 GROUP BY buyer HAVING COUNT(*) = 1)
DELETE FROM buyers WHERE id IN (SELECT * FROM (SELECT MAX(buyer) FROM purchases WHERE buyer >= 1000 GROUP BY batch) AS listed)
SELECT COUNT(*) FROM buyers => 300
