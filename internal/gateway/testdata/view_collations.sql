-- The results are those of MySQL 8.4, except where noted.
CREATE TABLE t (id INT PRIMARY KEY, day DATE)
INSERT INTO t VALUES (10, '2024-01-01')
SET NAMES utf8mb4 COLLATE utf8mb4_bin
CREATE VIEW texts AS SELECT HEX(id) a, CONCAT(id) b, 'x' c, CONCAT('x', HEX(id)) d, CAST(id AS CHAR) e, DATE_FORMAT(day, '%M') f, MONTHNAME(day) g, MD5(id) h, COALESCE(id, day) i, HEX(id) = 'a' j FROM t
SET NAMES utf8mb4 COLLATE utf8mb4_general_ci
CREATE VIEW nested AS SELECT a FROM texts
CREATE VIEW compared AS SELECT id FROM t WHERE HEX(id) = 'a'
SET NAMES utf8mb4 COLLATE utf8mb4_unicode_ci
SELECT COLLATION(a), COLLATION(b), COLLATION(c), COLLATION(d), COLLATION(e) FROM texts => utf8mb4_unicode_ci,utf8mb4_unicode_ci,utf8mb4_bin,utf8mb4_bin,utf8mb4_0900_ai_ci
SELECT COLLATION(f), COLLATION(g), COLLATION(h), COLLATION(i), j FROM texts => utf8mb4_unicode_ci,utf8mb4_unicode_ci,utf8mb4_unicode_ci,utf8mb4_unicode_ci,0
SELECT COLLATION(a) FROM nested WHERE a = 'a' => utf8mb4_unicode_ci
SELECT collation_name FROM information_schema.columns WHERE table_schema = DATABASE() AND table_name = 'texts' AND column_name = 'a' => utf8mb4_bin
-- MySQL fails with error 1267.
SELECT id FROM compared => 10
CREATE TABLE events (id INT PRIMARY KEY, subject VARCHAR(20)) COLLATE utf8mb4_unicode_ci
INSERT INTO events VALUES (7, '10'), (8, '11')
CREATE VIEW joined AS SELECT e.id FROM t JOIN events e ON subject = CAST(t.id AS CHAR)
CREATE VIEW reversed AS SELECT e.id FROM events e LEFT JOIN (SELECT CAST(id AS CHAR) subject FROM t) q USING (subject) WHERE q.subject IS NOT NULL
CREATE VIEW greater AS SELECT id FROM events WHERE subject > ALL (SELECT CAST(id AS CHAR) FROM t)
CREATE VIEW listed AS SELECT id FROM events WHERE subject IN (SELECT CAST(id AS CHAR) FROM t) AND EXISTS (SELECT 1 FROM t WHERE CAST(t.id AS CHAR) = subject)
SELECT * FROM joined, reversed, greater, listed => 7,7,8,7
