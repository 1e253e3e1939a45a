CREATE TABLE parent (id INT PRIMARY KEY, code INT UNIQUE)
CREATE TABLE secret (id INT, code INT, token VARCHAR(9), UNIQUE (code, token), FOREIGN KEY (id) REFERENCES parent (id), FOREIGN KEY (code) REFERENCES parent (code) ON UPDATE CASCADE)
INSERT INTO parent VALUES (1, 1), (2, 2)
SET foreign_key_checks = 0
INSERT INTO secret VALUES (1, 2, 'secret'), (1, 5, 'secret')
SET foreign_key_checks = 1
CREATE USER parent_writer IDENTIFIED BY 'parent_writer'
GRANT SELECT, UPDATE, DELETE ON hidden_tables.parent TO parent_writer
DELETE FROM parent WHERE id = 1 ~> ^error 1451 .*`secret`
parent_writer> DELETE FROM hidden_tables.parent WHERE id = 1 ~> ^error 1451 .*constraint fails$
parent_writer> UPDATE hidden_tables.parent SET code = 5 WHERE id = 2 ~> ^error 1062 .*in a child table$
parent_writer> UPDATE hidden_tables.parent SET code = 1 WHERE id = 2 ~> ^error 1062 .*parent.code
parent_writer> UPDATE IGNORE hidden_tables.parent SET id = 3 WHERE id = 1
parent_writer> SHOW WARNINGS => Warning,1451,Cannot delete or update a parent row: a foreign key constraint fails
CREATE USER child_reader IDENTIFIED BY 'child_reader'
GRANT SELECT ON hidden_tables.secret TO child_reader
child_reader> SELECT unique_constraint_name FROM information_schema.referential_constraints ORDER BY constraint_name => PRIMARY | code
