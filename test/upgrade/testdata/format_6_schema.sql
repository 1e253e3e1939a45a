CREATE DATABASE features;
USE features;
CREATE TABLE sharded (id INT AUTO_INCREMENT PRIMARY KEY, amount INT, KEY by_amount (amount) SECONDARY_ENGINE_ATTRIBUTE '{"shards": 2}') PARTITION BY KEY () PARTITIONS 3;
INSERT INTO sharded SELECT id, id % 7 FROM shop.orders WHERE id <= 40;
CREATE TABLE parents (id INT PRIMARY KEY, code CHAR(3) NOT NULL, UNIQUE KEY by_code (code));
CREATE TABLE children (
  id INT PRIMARY KEY, parent_id INT, parent_code CHAR(3),
  FOREIGN KEY (parent_id) REFERENCES parents (id) ON DELETE CASCADE, CONSTRAINT by_parent_code FOREIGN KEY (parent_code) REFERENCES parents (code) ON UPDATE CASCADE
);
INSERT INTO parents VALUES (1, 'one'), (2, 'two');
INSERT INTO children VALUES (1, 1, NULL), (2, 2, 'two'), (3, NULL, 'two');
CREATE TABLE computed (
  id INT PRIMARY KEY, price FLOAT(8,2), weight DECIMAL(6,2) UNSIGNED, document JSON,
  doubled INT AS (2 * id) STORED, label VARCHAR(20) AS (CONCAT('item ', id)), KEY by_label (label), KEY by_grade ((document->'$.grade' BETWEEN 'a' AND 'c'))
);
INSERT INTO computed (id, price, weight, document) VALUES (1, 19.99, 1.5, '{"grade": "b"}'), (2, NULL, 0, NULL);
CREATE TABLE altered (id INT PRIMARY KEY, removed INT, amount INT, size ENUM('small'), KEY by_amount (amount));
INSERT INTO altered VALUES (1, 10, 100, 'small');
ALTER TABLE altered ADD added INT NOT NULL DEFAULT 5 FIRST, DROP removed, MODIFY amount BIGINT, MODIFY size ENUM('small', 'large');
INSERT INTO altered VALUES (6, 2, 50000000000, 'large');
ALTER TABLE altered RENAME COLUMN amount TO total, ADD CHECK (total > 0);
CREATE TABLE rewritten (id INT, amount VARCHAR(9), UNIQUE KEY by_amount (amount));
INSERT INTO rewritten VALUES (1, '10'), (2, '9');
ALTER TABLE rewritten MODIFY amount INT, ADD PRIMARY KEY (id);
CREATE TABLE copied SELECT id, amount FROM sharded WHERE amount = 3;
RENAME TABLE copied TO renamed;
CREATE TABLE interrupted (id INT PRIMARY KEY, amount INT, KEY by_amount (amount));
INSERT INTO interrupted SELECT id, id FROM shop.orders WHERE id <= 50;
CREATE VIEW families AS SELECT parents.code, children.id FROM parents JOIN children ON children.parent_id = parents.id;
CREATE SQL SECURITY INVOKER VIEW large_totals (number, total) AS SELECT * FROM (SELECT id, total FROM altered) AS totals WHERE total > 100;
CREATE VIEW nested AS SELECT * FROM families WHERE id > 1;
