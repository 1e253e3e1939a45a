-- A unique prefix counts stored characters, and is compared under the collation.
CREATE TABLE padded (id INT PRIMARY KEY, v VARCHAR(20) COLLATE utf8mb4_general_ci)
INSERT INTO padded VALUES (1, 'Ann Lee'), (2, 'Ann ')
CREATE UNIQUE INDEX by_value ON padded (v(4)) => error 1062
DELETE FROM padded WHERE id = 2
CREATE UNIQUE INDEX by_value ON padded (v(4))
INSERT INTO padded VALUES (2, 'ann') => error 1062
SELECT id FROM padded FORCE INDEX (by_value) WHERE v = 'ann lee' => 1
SELECT id FROM padded FORCE INDEX (by_value) WHERE v LIKE 'Ann L%' => 1
SELECT id FROM padded FORCE INDEX (by_value) WHERE v > 'Ann\tZ' => 1
CREATE TABLE expanded (v VARCHAR(20), id INT, PRIMARY KEY (v(2)))
INSERT INTO expanded VALUES ('ßa', 1), ('ßb', 2), ('ssa', 3)
INSERT INTO expanded VALUES ('SSb', 4) => error 1062
SELECT id FROM expanded WHERE v = 'ssa' ORDER BY id => 1 | 3
SELECT id FROM expanded WHERE v <= 'ßa' ORDER BY id => 1 | 3
SELECT id FROM expanded WHERE v IN ('ssa', 'ssb', 'ss') ORDER BY id => 1 | 2 | 3
INSERT INTO expanded VALUES ('éa', 5) => error 1235

-- Expressions survive a rename and a copy of their table.
CREATE TABLE t (id INT PRIMARY KEY, a INT, b VARCHAR(50), c INT DEFAULT (t.id + 1), CHECK (t.a > 0))
CREATE INDEX by_other ON t ((LOWER(other.b))) => error 1054
CREATE INDEX by_expression ON t ((LOWER(t.b)))
RENAME TABLE t TO renamed
CREATE TABLE copied LIKE renamed
INSERT INTO renamed (id, a, b) VALUES (1, 1, 'A')
INSERT INTO copied (id, a, b) VALUES (1, 1, 'A')
SELECT c FROM renamed FORCE INDEX (by_expression) WHERE LOWER(b) = 'a' => 2
SHOW CREATE TABLE renamed !~> \bt`?\.

CREATE INDEX by_parts ON renamed (a DESC, b(10)) INVISIBLE
SELECT column_name, collation, sub_part, is_visible, expression FROM information_schema.statistics WHERE table_schema = 'key_parts' AND table_name = 'renamed' AND non_unique = 1 ORDER BY index_name, seq_in_index => NULL,A,NULL,YES,LOWER(b) | a,D,NULL,NO,NULL | b,A,10,NO,NULL

-- A failed build lists its duplicates.
CREATE TABLE repeated (id INT PRIMARY KEY, v INT)
INSERT INTO repeated VALUES (1, 7), (2, 7), (3, 7), (4, 8), (5, 9), (6, 9), (7, NULL), (8, NULL)
CREATE UNIQUE INDEX by_value ON repeated (v) ~> error 1062 .*'7' for key 'repeated.by_value'; also duplicated: "9"$

-- A snapshot reads a table that has gained an index since, and does not use that index.
START TRANSACTION WITH CONSISTENT SNAPSHOT
b> DELETE FROM repeated WHERE id = 1
b> CREATE INDEX by_value ON repeated (v)
SELECT id FROM repeated WHERE v = 7 ORDER BY id => 1 | 2 | 3
INSERT INTO repeated VALUES (9, 7)
ROLLBACK
SELECT id FROM repeated WHERE v = 7 ORDER BY id => 2 | 3
START TRANSACTION WITH CONSISTENT SNAPSHOT
b> TRUNCATE repeated
SELECT id FROM repeated => error 1213

-- A column of 36 characters has a compact encoding for UUIDs, and holds any other text too.
CREATE TABLE tokens (id CHAR(36) PRIMARY KEY, n INT, KEY reversed (id DESC))
INSERT INTO tokens VALUES ('a1000000-0000-0000-0000-00000000000b', 3), ('A1000000-0000-0000-0000-00000000000C', 4), ('a1', 2), ('', 1), ('a1z', 5), ('b', 6)
INSERT INTO tokens VALUES ('a1000000-0000-0000-0000-00000000000c', 7) => error 1062
SELECT n FROM tokens ORDER BY id => 1 | 2 | 3 | 4 | 5 | 6
SELECT n FROM tokens FORCE INDEX (reversed) WHERE id LIKE 'A1%' ORDER BY id DESC => 5 | 4 | 3 | 2
SELECT id FROM tokens FORCE INDEX (reversed) WHERE id > 'a1' AND id < 'a1z' ORDER BY id => a1000000-0000-0000-0000-00000000000b | A1000000-0000-0000-0000-00000000000C
