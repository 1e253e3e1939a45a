-- The results are those of MySQL 8.4, except for error 1235.
CREATE TABLE a (id BIGINT, n VARCHAR(255), m INT, PRIMARY KEY USING BTREE (id), INDEX `by_n` USING btree (`n`(10) DESC, m) COMMENT 'x', UNIQUE USING BTREE (m))
SHOW CREATE TABLE a ~> (?s)PRIMARY KEY \(`id`\).*KEY `by_n` \(`n`\(10\) DESC,`m`\) COMMENT 'x'
INSERT INTO a VALUES (1, 'a', 1), (2, 'b', 1) => error 1062
CREATE TABLE hashed (n INT, KEY by_n USING HASH (n)) => error 1235
CREATE TABLE b (id INT NOT NULL, p INT CHECK (p > 0) NOT NULL CONSTRAINT ignored CHECK (p = 9) NOT ENFORCED DEFAULT 1 CHECK (p < 3), CHECK (id > 0))
ALTER TABLE b ADD PRIMARY KEY USING BTREE (id)
ALTER TABLE b ADD q INT CHECK (q > 0) CHECK (q IN (1, 2)), ADD content BLOB(70000) AFTER id
INSERT INTO b (id) VALUES (1)
INSERT INTO b (id) VALUES (1) => error 1062
SELECT * FROM b => 1,NULL,1,NULL
UPDATE b SET p = NULL => error 1048
UPDATE b SET p = 0 ~> error 3819 .*b_chk_1
UPDATE b SET p = 3 ~> error 3819 .*b_chk_2
UPDATE b SET id = 0 ~> error 3819 .*b_chk_3
UPDATE b SET q = 3 ~> error 3819 .*b_chk_5
CREATE TABLE c (a BLOB(0), b BLOB(255), c BLOB(256), d BLOB(65535), e BLOB(65536), f BLOB(16777215), g BLOB(16777216))
SELECT data_type FROM information_schema.columns WHERE table_schema = DATABASE() AND table_name = 'c' ORDER BY ordinal_position => tinyblob | tinyblob | blob | blob | mediumblob | mediumblob | longblob
CREATE TABLE unclosed (n INT CHECK (n > 0) CHECK ( => error 1064
