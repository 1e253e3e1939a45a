CREATE TABLE t (id INT PRIMARY KEY)
CREATE TABLE other (id INT PRIMARY KEY, v INT)
INSERT INTO t VALUES (1), (2)
INSERT INTO other VALUES (1, 0), (2, 0)

-- A row that an update matches conflicts with concurrent writers, even if its value stays the same.
BEGIN
UPDATE other SET v = 0 WHERE id = 1
UPDATE other SET v = 1 WHERE id = 2
b> UPDATE other SET v = 2 WHERE id = 1
COMMIT => error 1213
BEGIN
UPDATE other JOIN t USING (id) SET v = v WHERE id = 1
b> UPDATE other SET v = 3 WHERE id = 1
COMMIT => error 1213
BEGIN
SELECT v FROM other WHERE id = 1 => 3
b> UPDATE other SET v = 4 WHERE id = 1
INSERT INTO other VALUES (1, 0) ON DUPLICATE KEY UPDATE v = 3
COMMIT => error 1213
