-- U+00B5 and U+03BC are equal under case folding, but have different lower cases, so the catalog holds two tables.
CREATE TABLE `latency_µs` (id INT PRIMARY KEY)
CREATE TABLE `latency_μs` (id INT PRIMARY KEY)
INSERT INTO `latency_µs` VALUES (1)
INSERT INTO `latency_μs` VALUES (2)
BEGIN
SELECT id FROM `latency_µs` => 1
DELETE FROM `latency_μs`
COMMIT
SELECT id FROM `latency_µs` => 1
SELECT COUNT(*) FROM `latency_μs` => 0
