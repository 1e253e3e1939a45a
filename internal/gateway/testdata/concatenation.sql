CREATE TABLE t (id INT PRIMARY KEY, name VARCHAR(9), padded VARCHAR(9) COLLATE utf8mb4_general_ci, data VARBINARY(9))
INSERT INTO t VALUES (1, 'a', 'x', 'a'), (2, 'A', 'x ', 'A'), (3, '', 'y', ''), (4, 'b', 'X', 'b'), (5, NULL, 'y  ', NULL)

-- GROUP_CONCAT uses every operand, keeps empty strings, and applies DISTINCT under the collation.
SELECT GROUP_CONCAT(name ORDER BY id SEPARATOR '-') FROM t => a-A--b
SELECT GROUP_CONCAT(id, name ORDER BY id DESC SEPARATOR '-') FROM t => 4b-3-2A-1a
SELECT GROUP_CONCAT(DISTINCT name ORDER BY name SEPARATOR '-'), GROUP_CONCAT(DISTINCT padded ORDER BY padded SEPARATOR '-') FROM t => -a-b,x-y
SELECT GROUP_CONCAT(DISTINCT data ORDER BY id SEPARATOR '-') FROM t => a-A--b
SELECT GROUP_CONCAT(name) IS NULL FROM t WHERE id IN (3, 5) GROUP BY id ORDER BY id => 0 | 1
SET group_concat_max_len = 4
SELECT GROUP_CONCAT(id ORDER BY id SEPARATOR '-') FROM t => 1-2-
SELECT GROUP_CONCAT(name ORDER BY id) FROM t => a,A,

-- A window's PARTITION BY ignores trailing spaces under a PAD SPACE collation.
SELECT COUNT(*) OVER (PARTITION BY padded), ROW_NUMBER() OVER (PARTITION BY padded ORDER BY id) FROM t ORDER BY id => 3,1 | 3,2 | 2,1 | 3,3 | 2,2
-- The result is limited to max_allowed_packet.
SET group_concat_max_len = 100000000000
SELECT LENGTH(GROUP_CONCAT(text)) FROM (SELECT REPEAT('a', 34000000) AS text) x, (SELECT 1 UNION SELECT 2) y => error 1235
