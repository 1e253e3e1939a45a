CREATE TABLE t (id INT PRIMARY KEY, amount DOUBLE, document JSON, state ENUM('', 'a', 'b'), KEY by_state (state))
INSERT INTO t (id, amount) VALUES (1, '1e400') => error 1264
INSERT INTO t (id, amount) VALUES (1, '-1e400') => error 1264
INSERT INTO t (id, document) VALUES (1, '"\\ud83d"') => error 3140
INSERT INTO t (id, document) VALUES (1, '"\\ud83d \\ude00"') => error 3140
SELECT CAST('"\\ude00"' AS JSON) => error 3141
SELECT JSON_UNQUOTE('"\\ud83d\\n"') => error 3141
SELECT JSON_VALID('"\\ud83d"') => error 1235
INSERT INTO t VALUES (1, '1.7976931348623157e308', '"\\ud83d\\ude00\\\\ud83d"', 'a')
SELECT amount = 1.7976931348623157e308, document->>'$' FROM t => 1,😀\ud83d

-- The error value of an ENUM equals the member ''.
INSERT IGNORE INTO t (id, state) VALUES (2, ''), (3, 'invalid'), (4, 'b')
SELECT COUNT(*) FROM t FORCE INDEX (by_state) WHERE state = '' => 2
SELECT COUNT(*) FROM t FORCE INDEX (by_state) WHERE state IN ('', 'a') => 3
