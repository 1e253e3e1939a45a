CREATE TABLE checking (id INT PRIMARY KEY, balance INT)
CREATE TABLE savings (id INT PRIMARY KEY, balance INT)
INSERT INTO checking VALUES (1, 100), (2, 0)
INSERT INTO savings VALUES (1, 100)

-- Write skew through the rows of a subquery, also against an autocommit statement or a SERIALIZABLE transaction.
BEGIN
UPDATE checking SET balance = balance - 150 WHERE id = 1 AND balance + (SELECT balance FROM savings WHERE id = 1) >= 150
b> UPDATE savings SET balance = balance - 150 WHERE id = 1 AND balance + (SELECT balance FROM checking WHERE id = 1) >= 150
COMMIT => error 1213
BEGIN
UPDATE checking SET balance = (SELECT balance FROM savings WHERE id = 1) WHERE id = 2
b> SET TRANSACTION ISOLATION LEVEL SERIALIZABLE
b> BEGIN
b> SELECT balance FROM checking WHERE id = 2 => 0
b> UPDATE savings SET balance = 0 WHERE id = 1
b> COMMIT
COMMIT => error 1213

-- Write skew through conditions.
BEGIN
b> BEGIN
UPDATE checking SET balance = 0 WHERE balance = 100
b> UPDATE checking SET balance = 100 WHERE balance = 0
COMMIT
b> COMMIT => error 1213

-- A transaction precedes the commits that it has missed, unless one of them has missed its writes.
BEGIN
UPDATE checking SET balance = (SELECT SUM(balance) + 7 FROM savings) WHERE id = 1
b> INSERT INTO savings VALUES (2, 5)
b> UPDATE savings SET balance = (SELECT balance + 1 FROM checking WHERE id = 2) WHERE id = 1
COMMIT
SELECT balance FROM checking WHERE id = 1 => 7

-- The transaction that commits last has seen the missed commit, but not the backdated write.
CREATE TABLE totals (id INT PRIMARY KEY, total INT)
BEGIN
UPDATE checking SET balance = (SELECT SUM(balance) FROM savings) WHERE id = 1
b> INSERT INTO savings VALUES (3, 50)
b> BEGIN
b> INSERT INTO totals SELECT 1, (SELECT SUM(balance) FROM checking) + (SELECT SUM(balance) FROM savings)
COMMIT
b> COMMIT => error 1213

-- A backdated transaction cannot use a unique value, or remove a parent, that a missed commit has freed.
CREATE TABLE parents (id INT PRIMARY KEY, code INT UNIQUE)
CREATE TABLE children (id INT PRIMARY KEY, parent_id INT, code INT, FOREIGN KEY (parent_id) REFERENCES parents (id), FOREIGN KEY (code) REFERENCES parents (code))
INSERT INTO parents VALUES (1, 1), (2, 2), (3, 3)
INSERT INTO children VALUES (1, 2, NULL)
BEGIN
INSERT INTO totals SELECT 2, COUNT(*) FROM parents
b> DELETE FROM parents WHERE id = 1
INSERT INTO parents VALUES (4, 1)
COMMIT => error 1213
BEGIN
INSERT INTO totals SELECT 2, COUNT(*) FROM children
b> DELETE FROM children
DELETE FROM parents WHERE id = 2
COMMIT => error 1213

-- A constraint check waits for the transaction that lifts its violation.
BEGIN
INSERT INTO parents VALUES (5, 5)
b> INSERT IGNORE INTO children VALUES (2, 5, NULL), (3, 5, NULL) &
c> BEGIN
c> INSERT INTO children VALUES (4, NULL, 5) &
COMMIT
b> WAIT
c> WAIT
c> COMMIT
SELECT id FROM children ORDER BY id => 2 | 3 | 4
BEGIN
UPDATE parents SET code = 9 WHERE id = 3
DELETE FROM children
b> INSERT INTO parents VALUES (6, 3) &
c> DELETE FROM parents WHERE id = 5 &
COMMIT
b> WAIT
c> WAIT
BEGIN
UPDATE parents SET code = 8 WHERE id = 3
b> INSERT INTO parents VALUES (7, 9) &
ROLLBACK
b> WAIT => error 1062

-- A duplicate delays no later writer, and fails the commit only if it is gone.
CREATE TABLE counters (id INT PRIMARY KEY, name INT UNIQUE, v INT)
INSERT INTO counters VALUES (1, 1, 0)
BEGIN
INSERT IGNORE INTO counters VALUES (2, 1, 0)
b> UPDATE counters SET v = v + 1 WHERE id = 1
UPDATE counters SET v = v + 1 WHERE name = 1
COMMIT
BEGIN
INSERT INTO counters VALUES (1, 1, 0) => error 1062
b> DELETE FROM counters
UPDATE counters SET v = v + 1 WHERE name = 1
COMMIT => error 1213

-- Under READ COMMITTED it is shared instead.
SET SESSION TRANSACTION ISOLATION LEVEL READ COMMITTED
INSERT INTO counters VALUES (1, 1, 0)
BEGIN
INSERT INTO counters VALUES (1, 1, 0) => error 1062
c> SET TRANSACTION ISOLATION LEVEL READ COMMITTED
c> BEGIN
c> INSERT IGNORE INTO counters VALUES (1, 1, 0)
c> INSERT INTO counters VALUES (1, 1, 0) => error 1062
c> COMMIT
b> DELETE FROM counters &
UPDATE counters SET v = v + 1 WHERE name = 1
SELECT v FROM counters => 1
COMMIT
b> WAIT

-- SET shares the rows of its subqueries.
INSERT INTO counters VALUES (1, 1, 0), (2, 2, 0)
BEGIN
SET @v = (SELECT v FROM counters WHERE id = 1)
b> UPDATE counters SET v = v + 10 WHERE id = 1 &
UPDATE counters SET v = @v + 1 WHERE id = 1
COMMIT
b> WAIT
SELECT v FROM counters WHERE id = 1 => 11
SET SESSION TRANSACTION ISOLATION LEVEL REPEATABLE READ

-- A row that was read under another primary key loses no update, even to a write that changes nothing.
BEGIN
SELECT v FROM counters WHERE id = 1 => 11
b> UPDATE counters SET id = 3, v = v + 1 WHERE name = 1
UPDATE counters SET v = 12 WHERE name = 1
COMMIT => error 1213
BEGIN
SELECT v FROM counters WHERE name = 2 => 0
b> UPDATE counters SET id = id + 1, v = v + 1 ORDER BY id DESC
UPDATE counters SET v = 5 WHERE name = 2
COMMIT => error 1213
BEGIN
SELECT v FROM counters WHERE name = 2 => 1
b> UPDATE counters SET id = 5, v = v + 1 WHERE name = 2
SELECT v FROM counters WHERE name = 2 FOR UPDATE => 2
UPDATE counters SET v = 3 WHERE name = 2
COMMIT
BEGIN
SELECT v FROM counters WHERE name = 2 => 3
b> INSERT INTO counters VALUES (6, 6, 0)
UPDATE counters SET v = v + 1 WHERE id = 6
COMMIT

-- Only the rows and columns that reach the client are reread.
BEGIN
SELECT v FROM counters WHERE id IN (5, 6) ORDER BY id => 3 | 1
b> UPDATE counters SET v = v + 1
SELECT v FROM counters WHERE id IN (5, 6) ORDER BY v LIMIT 1 FOR UPDATE => 2
UPDATE counters SET v = 0 WHERE id = 5
COMMIT => error 1213
BEGIN
SELECT v FROM counters WHERE id IN (5, 6) ORDER BY id => 4 | 2
b> UPDATE counters SET v = v + 1
SELECT v AS latest FROM counters WHERE id IN (5, 6) ORDER BY id FOR UPDATE => 5 | 3
UPDATE counters SET v = 0 WHERE id = 5
COMMIT
BEGIN
SELECT v FROM counters WHERE id = 5 => 0
b> UPDATE counters SET v = v + 1
SELECT v INTO @v FROM counters JOIN savings ON savings.id = 1 WHERE counters.id = 5 FOR UPDATE
UPDATE counters SET v = @v + 1 WHERE id = 5
COMMIT
BEGIN
SELECT v FROM counters WHERE id = 5 => 2
b> UPDATE counters SET v = v + 1
SELECT * FROM (SELECT v FROM counters WHERE id = 5 FOR UPDATE) AS locked => 3
UPDATE counters SET v = 4 WHERE id = 5
COMMIT
BEGIN
SELECT v FROM counters WHERE id = 5 => 4
b> UPDATE counters SET v = v + 1
SELECT id FROM (SELECT id, v FROM counters WHERE id = 5 FOR UPDATE) AS locked => 5
UPDATE counters SET v = 0 WHERE id = 5
COMMIT => error 1213

-- A moved row needs no unique value. A write of a column that was not read causes no conflict.
CREATE TABLE items (id INT PRIMARY KEY, name CHAR(1), v INT)
INSERT INTO items VALUES (1, 'a', 0), (2, 'b', 0), (3, 'c', 0)
BEGIN
SELECT v FROM items WHERE id = 2 => 0
b> UPDATE items SET id = id - 1 ORDER BY id
b> UPDATE items SET v = v + 50 WHERE name = 'b'
UPDATE items SET v = 1 WHERE name = 'b'
SELECT COUNT(*) FROM items => 3
COMMIT => error 1213
BEGIN
SELECT name FROM items WHERE id = 2 => c
b> UPDATE items SET name = 'd' WHERE id = 2
b> INSERT INTO items VALUES (3, 'c', 0)
UPDATE items SET v = 1 WHERE name = 'c'
COMMIT

-- A client can move a row itself: by DELETE and INSERT, or with a unique value by one REPLACE that changes all values, and by two.
BEGIN
SELECT v FROM items WHERE id = 3 => 1
b> DELETE FROM items WHERE id = 3
b> INSERT INTO items VALUES (4, 'c', 51)
b> INSERT INTO items VALUES (3, 'e', 0)
UPDATE items SET v = 2 WHERE name = 'c'
COMMIT => error 1213
CREATE UNIQUE INDEX name ON items (name)
BEGIN
SELECT v FROM items WHERE id = 4 => 51
b> REPLACE INTO items VALUES (3, 'C', 101), (4, 'f', 7)
UPDATE items SET v = 52 WHERE id IN (3, 4) AND name = 'c'
COMMIT => error 1213
BEGIN
SELECT v FROM items WHERE id = 3 => 101
b> REPLACE INTO items VALUES (3, 'g', 0)
b> REPLACE INTO items VALUES (4, 'c', 151)
SELECT id FROM items WHERE name = 'c' FOR UPDATE => 4
UPDATE items SET v = 102 WHERE id = 4
COMMIT => error 1213

-- Two rows that are updated in place cause no conflict.
BEGIN
SELECT v FROM items WHERE id = 3 => 0
b> UPDATE items SET v = v + 1
UPDATE items SET v = v + 1 WHERE name = 'c'
UPDATE items SET v = v + 1 WHERE name = 'g' AND v = 0
COMMIT

-- A plain read shows no row under two primary keys, whether it is the table's first or covers no unique key.
CREATE TABLE cards (position INT PRIMARY KEY, code INT UNIQUE, v INT, KEY (v))
INSERT INTO cards VALUES (1, 1, 0), (2, 2, 0)
START TRANSACTION WITH CONSISTENT SNAPSHOT
b> UPDATE cards SET position = 3 WHERE code = 1
UPDATE cards SET v = 1 WHERE code = 1
SELECT COUNT(*) FROM cards FORCE INDEX (v) WHERE v >= 0 => error 1213
BEGIN
SELECT v FROM cards WHERE code = 1 => 0
b> UPDATE cards SET position = 4 WHERE code = 1
INSERT INTO cards VALUES (9, 1, 0) ON DUPLICATE KEY UPDATE position = 5
SELECT position FROM cards WHERE code = 1 => error 1213

-- Without a move, it shows a deleted row beside a newer one that the transaction has written.
START TRANSACTION WITH CONSISTENT SNAPSHOT
b> DELETE FROM cards WHERE code = 1
b> INSERT INTO cards VALUES (6, 6, 0)
b> UPDATE cards SET v = 5 WHERE code = 2
UPDATE cards SET v = v + 1
SELECT code, v FROM cards ORDER BY code => 1,0 | 2,6 | 6,1
COMMIT

-- Under READ COMMITTED a plain read causes no conflict, also after a write.
SET TRANSACTION ISOLATION LEVEL READ COMMITTED
BEGIN
UPDATE cards SET v = 0 WHERE code = 2
SELECT v FROM cards WHERE code = 6 => 1
b> UPDATE cards SET v = v + 1 WHERE code = 6
UPDATE cards SET v = v + 1 WHERE code = 6
COMMIT
SELECT v FROM cards WHERE code = 6 => 3

-- A locking read that has returned a moved row does not cover a later plain read of other columns, which shows the old key.
CREATE TABLE parts (id INT PRIMARY KEY, name VARCHAR(9), v INT, w INT, KEY (name))
INSERT INTO parts VALUES (1, 'a', 0, 0), (2, 'b', 100, 0)
BEGIN
SELECT name FROM parts WHERE id = 1 => a
b> UPDATE parts SET id = 3, v = 150 WHERE id = 2
SELECT id, name FROM parts WHERE name = 'b' FOR UPDATE => 3,b
SELECT v FROM parts WHERE name = 'b' => 100
UPDATE parts SET v = 101 WHERE id = 3
COMMIT => error 1213

-- It does cover a plain read of the columns that it has returned.
BEGIN
SELECT name FROM parts WHERE id = 1 => a
b> DELETE FROM parts WHERE id = 1
b> INSERT INTO parts VALUES (4, 'c', 0, 0)
SELECT * FROM parts WHERE name = 'c' FOR UPDATE => 4,c,0,0
SELECT v FROM parts WHERE id = 3 => 150
UPDATE parts SET v = 1 WHERE id = 4
COMMIT

-- As in MySQL, a plain read shows a written row without a unique value under both of its keys. A write of what it has shown fails.
START TRANSACTION WITH CONSISTENT SNAPSHOT
b> UPDATE parts SET id = 5, v = 200 WHERE id = 3
UPDATE parts SET w = 1 WHERE name = 'b'
SELECT MIN(v) FROM parts WHERE name = 'b' => 150
UPDATE parts SET v = 151 WHERE name = 'b'
COMMIT => error 1213

-- Unique values are compared by their collation.
CREATE UNIQUE INDEX unique_name ON parts (name)
SET @name = 'b'
BEGIN
SELECT v FROM parts WHERE id = 5 => 200
b> REPLACE INTO parts VALUES (5, 'd', 0, 0)
b> REPLACE INTO parts VALUES (4, 'B', 250, 0)
UPDATE parts FORCE INDEX (name) SET v = 201 WHERE name = @name
COMMIT => error 1213

-- A read of the whole table by a write causes no conflict.
DROP INDEX unique_name ON parts
CREATE TABLE part_sums (v INT)
BEGIN
SELECT v FROM parts WHERE id = 5 => 0
b> UPDATE parts SET v = v + 1
INSERT INTO part_sums SELECT SUM(v) FROM parts
UPDATE parts SET v = v + 1 WHERE id = 4
COMMIT

-- Neither do two rows that are replaced, even if one gets a former value of the other.
BEGIN
SELECT v FROM parts WHERE id = 5 => 1
b> REPLACE INTO parts VALUES (5, 'd', 2, 0), (4, 'B', 1, 0)
UPDATE parts SET v = v + 1 WHERE name = @name
COMMIT

-- Two rows that are deleted and inserted again may have exchanged their keys.
BEGIN
SELECT v FROM parts WHERE id = 5 => 2
b> DELETE FROM parts WHERE id IN (4, 5)
b> INSERT INTO parts VALUES (5, 'd', 3, 0), (4, 'B', 302, 0)
UPDATE parts SET v = 3 WHERE name = @name
COMMIT => error 1213

-- A second write of a row that was inserted again conflicts with a plain read after the first.
START TRANSACTION WITH CONSISTENT SNAPSHOT
b> DELETE FROM parts WHERE id = 4
b> INSERT INTO parts VALUES (6, 'B', 400, 0)
UPDATE parts SET w = 1 WHERE name = 'b'
SELECT MIN(v) FROM parts WHERE name = 'b' => 302
UPDATE parts SET id = 7 WHERE id = 6
COMMIT => error 1213

-- A unique index identifies rows also if it was added after the plain read, or dropped before another.
CREATE TABLE bins (id INT PRIMARY KEY, name CHAR(1), v INT)
INSERT INTO bins VALUES (1, 'b', 0), (2, 'a', 50), (3, 'd', 0)
BEGIN
SELECT v FROM bins WHERE id = 2 => 50
b> CREATE UNIQUE INDEX name ON bins (name)
b> UPDATE bins SET name = 'c', v = 0 WHERE id = 2
b> UPDATE bins SET name = 'a', v = 100 WHERE id = 1
UPDATE bins SET v = 51 WHERE name = 'a'
COMMIT => error 1213
BEGIN
SELECT v FROM bins WHERE id = 1 => 100
b> REPLACE INTO bins VALUES (1, 'c', 0), (2, 'a', 200)
b> DROP INDEX name ON bins
SELECT v FROM bins WHERE id = 3 => 0
UPDATE bins SET v = 101 WHERE name = 'a'
COMMIT => error 1213

-- Changes of the table cause no conflict between rows that keep their unique values.
BEGIN
SELECT v FROM bins WHERE id = 1 => 0
b> ALTER TABLE bins ADD COLUMN code INT FIRST
b> CREATE UNIQUE INDEX name ON bins (name)
b> CREATE UNIQUE INDEX code ON bins (code)
b> UPDATE bins SET code = id, v = v + 1
UPDATE bins SET v = v + 1 WHERE id = 2
COMMIT

-- A cascade moves the rows of a child table, here to keys that the snapshot has too.
CREATE TABLE shelves (id INT PRIMARY KEY)
CREATE TABLE stock (shelf_id INT PRIMARY KEY, v INT, FOREIGN KEY (shelf_id) REFERENCES shelves (id) ON UPDATE CASCADE)
INSERT INTO shelves VALUES (1), (2), (3)
INSERT INTO stock VALUES (1, 10), (2, 20), (3, 30)
BEGIN
SELECT v FROM stock WHERE shelf_id = 2 => 20
b> UPDATE shelves SET id = id + 1 ORDER BY id DESC
b> UPDATE stock SET v = v + 1
UPDATE stock SET v = 25 WHERE shelf_id = 3
COMMIT => error 1213
BEGIN
SELECT v FROM stock WHERE shelf_id = 2 => 11
b> UPDATE shelves SET id = id + 1 ORDER BY id DESC
UPDATE stock SET v = v + 1 WHERE shelf_id = 5
COMMIT

-- Beside commits of both rows, only an assignment that discards a read column conflicts.
CREATE TABLE posts (id INT PRIMARY KEY, n INT, other INT, unread INT, indexed INT, base INT, doubled INT AS (2 * base), KEY (indexed))
INSERT INTO posts (id, n, other, unread, indexed, base) VALUES (1, 0, 0, 0, 1, 0), (2, 0, 0, 0, 2, 0)
SET @amount = 2
BEGIN
SELECT COUNT(n) FROM posts WHERE id = 1 => 1
b> UPDATE posts SET other = other + 1
UPDATE posts SET n = 2 * @amount + n - 1, unread = 5 WHERE id = 2
COMMIT
BEGIN
SELECT COUNT(n) FROM posts WHERE id = 1 => 1
b> UPDATE posts SET other = other + 1
UPDATE posts SET n = COALESCE(n, 0) + 1 WHERE id = 2
COMMIT
BEGIN
SELECT COUNT(n) FROM posts WHERE id = 1 => 1
b> UPDATE posts SET other = other + 1
INSERT INTO posts (id, n) VALUES (2, 1) ON DUPLICATE KEY UPDATE n = n + VALUES(n)
COMMIT
BEGIN
SELECT COUNT(n) FROM posts WHERE id = 1 => 1
b> UPDATE posts SET other = other + 1
INSERT INTO posts (id, n) VALUES (2, 1) ON DUPLICATE KEY UPDATE n = VALUES(n) + 1
COMMIT => error 1213
BEGIN
SELECT COUNT(n) FROM posts WHERE id = 1 => 1
b> UPDATE posts SET other = other + 1
UPDATE posts SET n = n + (11 - n) WHERE id = 2
COMMIT => error 1213
BEGIN
SELECT COUNT(n) FROM posts WHERE id = 1 => 1
b> UPDATE posts SET other = other + 1
UPDATE posts SET n = 11 - n WHERE id = 2
COMMIT => error 1213
BEGIN
SELECT COUNT(n) FROM posts WHERE id = 1 => 1
b> UPDATE posts SET other = other + 1
UPDATE posts SET n = other + 1 WHERE id = 2
COMMIT => error 1213
BEGIN
SELECT COUNT(n) FROM posts WHERE id = 1 => 1
b> UPDATE posts SET other = other + 1
UPDATE posts SET n = 11, n = n + 1 WHERE id = 2
COMMIT => error 1213
BEGIN
SELECT COUNT(n) FROM posts WHERE id = 1 => 1
b> UPDATE posts SET other = other + 1
UPDATE posts JOIN posts AS copy ON copy.id = 1 SET posts.n = copy.n + 1 WHERE posts.id = 2
COMMIT => error 1213
BEGIN
SELECT COUNT(n) FROM posts WHERE id = 1 => 1
b> UPDATE posts SET other = other + 1
DELETE FROM posts WHERE id = 2
COMMIT => error 1213
BEGIN
SELECT COUNT(n) FROM posts WHERE id = 1 => 1
b> UPDATE posts SET other = other + 1
REPLACE INTO posts (id, n) VALUES (2, 11)
COMMIT => error 1213
BEGIN
SELECT COUNT(n) FROM posts WHERE id = 1 => 1
b> UPDATE posts SET other = other + 1
UPDATE posts SET n = n + 1 WHERE id = 1
COMMIT => error 1213
BEGIN
SELECT COUNT(*) FROM posts WHERE indexed = 1 => 1
b> UPDATE posts SET other = other + 1
UPDATE posts SET indexed = 3 WHERE id = 2
COMMIT => error 1213
BEGIN
SELECT COUNT(doubled) FROM posts WHERE id = 1 => 1
b> UPDATE posts SET other = other + 1
UPDATE posts SET base = 3 WHERE id = 2
COMMIT => error 1213

-- If the read row is unchanged, the written one is another row.
BEGIN
SELECT n FROM posts WHERE id = 1 => 0
b> UPDATE posts SET n = n + 1 WHERE id = 2
UPDATE posts SET n = 11 WHERE id = 2
COMMIT

-- A row that the transaction moves again, to a key without a commit, still conflicts.
START TRANSACTION WITH CONSISTENT SNAPSHOT
b> UPDATE posts SET id = 3, n = n + 100 WHERE id = 2
UPDATE posts SET id = id + 6 WHERE id = 3
SELECT n FROM posts WHERE id = 2 => 11
UPDATE posts SET n = 12 WHERE id = 9
COMMIT => error 1213

-- So does one that leaves its former key only after the timestamp that the write keeps.
BEGIN
SELECT n FROM posts WHERE id = 3 => 111
b> INSERT INTO posts (id, n) VALUES (4, 211)
SELECT COUNT(*) FROM bins WHERE v < 0 FOR UPDATE => 0
b> DELETE FROM posts WHERE id = 3
UPDATE posts SET n = 112 WHERE id = 4
COMMIT => error 1213
