-- A key on a TIME does not round the bound of a range.
CREATE TABLE slots (id INT PRIMARY KEY, ends_at TIME, KEY by_end (ends_at))
CREATE TABLE scans (id INT PRIMARY KEY, scanned_at DATETIME(3))
INSERT INTO slots VALUES (1, '10:00:00'), (2, '11:00:00')
INSERT INTO scans VALUES (1, '2024-01-01 09:59:59.750'), (2, '2024-01-01 10:00:00.250')
SELECT id FROM slots FORCE INDEX (by_end) WHERE ends_at > (SELECT TIME(scanned_at) FROM scans WHERE id = 1) ORDER BY id => 1 | 2
SELECT id FROM slots FORCE INDEX (by_end) WHERE ends_at < (SELECT TIME(scanned_at) FROM scans WHERE id = 2) => 1
SELECT COUNT(*) FROM slots FORCE INDEX (by_end) WHERE ends_at = (SELECT TIME(scanned_at) FROM scans WHERE id = 2) => 0

-- In a list of rows, MySQL compares a string with a number as text.
CREATE TABLE items (id INT PRIMARY KEY, code VARCHAR(9))
INSERT INTO items VALUES (1, '7'), (2, '007')
DELETE FROM items WHERE (code, id) IN ((7, 1), (7, 2)) => error 1235
SELECT id FROM items WHERE (code, id) IN (('7', '1'), ('7', '2')) => 1
