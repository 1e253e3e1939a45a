SELECT REGEXP_REPLACE('C++ costs $5!', '[[:punct:]]', ''), REGEXP_REPLACE('a+!', '[[:^punct:]]', ''), REGEXP_REPLACE('a+!', '[^a[:punct:]]', '') => C++ costs $5,!,a!
SELECT REGEXP_REPLACE('a\r\nb', '\\v+', '-'), REGEXP_REPLACE('a\r\nb', '[a\\v]', '-'), 'A' REGEXP '\\0101', '\\v' REGEXP '\\\\v', '\\v' REGEXP '\\Q\\v\\E' => a-b,---b,1,1,1

-- An empty match directly after another match is an occurrence.
SELECT REGEXP_SUBSTR('a,b,c', '[^,]*', 1, 3), REGEXP_INSTR('a,b,c', '[^,]*', 1, 6), REGEXP_INSTR('a,b,c', '[^,]*', 1, 7), REGEXP_SUBSTR('a;b;c', '[^;]*(;|$)', 1, 3) => b,6,0,c

-- A new definition with such a pattern is rejected. An existing index keeps its entries, and no query reads it.
CREATE TABLE checked (s CHAR(9), CHECK (s REGEXP '[[:punct:]]')) => error 1235
SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO'
CREATE TABLE t (id INT PRIMARY KEY, s CHAR(9), KEY by_class ((REGEXP_INSTR(s, '[[:punct:]]'))), KEY by_occurrence ((REGEXP_INSTR(s, '[a-z]*', 1, 2))), KEY by_space ((REGEXP_INSTR(s, '\\s'))))
SET sql_mode = DEFAULT
INSERT INTO t VALUES (1, 'a+b!'), (2, CHAR(11 USING utf8mb4))
DELETE FROM t WHERE id = 2
SELECT id FROM t WHERE REGEXP_INSTR(s, '[[:punct:]]') = 4 => 1
SELECT id FROM t WHERE REGEXP_INSTR(s, '[a-z]*', 1, 2) = 2 => 1
EXPLAIN SELECT id FROM t WHERE REGEXP_INSTR(s, '\\s') = 1 ~> by_space

-- No line starts after a final LF.
SELECT HEX(REGEXP_REPLACE('a\nb\n', '^', '>', 1, 0, 'm')), REGEXP_INSTR('a\nb\n', '^', 1, 3, 0, 'm'), 'a\n' REGEXP '(?m)\n^', 'a\n\n' REGEXP '(?m)\n^' => 3E610A3E620A,0,0,1
SELECT HEX(REGEXP_REPLACE('a\n \n', '^(\\s*)', '[$1]', 1, 0, 'm')), HEX(REGEXP_SUBSTR('a\nb\n', '^[^\n]*', 1, 2, 'm')), REGEXP_INSTR('a\n', '^\r*', 1, 2, 0, 'm') => 5B5D610A5B200A5D,62,0
CREATE TABLE checked (s CHAR(9), CHECK (REGEXP_LIKE(s, '\n^', 'm'))) => error 1235
CREATE TABLE checked (s CHAR(9), CHECK (REGEXP_LIKE(s, '^a', 'm')))
SET sql_mode = 'NO_AUTO_VALUE_ON_ZERO'
CREATE TABLE texts (id INT PRIMARY KEY, s VARCHAR(9), KEY by_line ((REGEXP_INSTR(s, '\n^', 1, 1, 0, 'm'))))
SET sql_mode = DEFAULT
INSERT INTO texts VALUES (1, 'a\n')
SELECT id FROM texts WHERE REGEXP_INSTR(s, '\n^', 1, 1, 0, 'm') = 0 => 1
