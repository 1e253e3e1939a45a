-- An upsert conflicts with an insert of any primary key that the transaction's snapshot has shown as absent.
CREATE TABLE feeds (name CHAR(8) PRIMARY KEY, token_count INT NOT NULL, tokens MEDIUMTEXT NOT NULL)
BEGIN
SELECT COUNT(*) FROM feeds FORCE INDEX (`PRIMARY`) WHERE name IN ('b', 'a') => 0
b> INSERT INTO feeds VALUES ('c', 1, '1'), ('a', 1, '1') ON DUPLICATE KEY UPDATE tokens = CONCAT(tokens, ' 1'), token_count = token_count + 1
SELECT COUNT(*) FROM feeds FORCE INDEX (`PRIMARY`) WHERE name IN ('b', 'a') => 0
INSERT INTO feeds VALUES ('b', 1, '2'), ('a', 1, '2') ON DUPLICATE KEY UPDATE tokens = CONCAT(tokens, ' 2'), token_count = token_count + 1
COMMIT => error 1213
SELECT token_count, tokens FROM feeds WHERE name IN ('b', 'a') => 1,1

-- It also conflicts with an insert between the upsert and the commit.
BEGIN
SELECT COUNT(*) FROM feeds FORCE INDEX (`PRIMARY`) WHERE name IN ('e', 'd') => 0
INSERT INTO feeds VALUES ('e', 1, '3'), ('d', 1, '3') ON DUPLICATE KEY UPDATE tokens = CONCAT(tokens, ' 3'), token_count = token_count + 1
b> INSERT INTO feeds VALUES ('d', 1, '4') ON DUPLICATE KEY UPDATE tokens = CONCAT(tokens, ' 4'), token_count = token_count + 1
COMMIT => error 1213
SELECT token_count, tokens FROM feeds WHERE name IN ('e', 'd') => 1,4
