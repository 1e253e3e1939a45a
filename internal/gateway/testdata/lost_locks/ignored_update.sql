-- UPDATE IGNORE conflicts on a row that it has matched and skipped.
CREATE TABLE t (id INT PRIMARY KEY, code INT UNIQUE, n INT)
INSERT INTO t VALUES (1, 1, 0), (2, 2, 0)
BEGIN
UPDATE IGNORE t SET code = 1 WHERE code + 0 = 2
INSERT INTO t VALUES (3, 3, 0)
b> UPDATE t SET n = 1 WHERE id = 2
COMMIT => error 1213
