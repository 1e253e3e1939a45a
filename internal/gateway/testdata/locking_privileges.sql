CREATE TABLE t (id INT PRIMARY KEY)
INSERT INTO t VALUES (1)
CREATE USER locker IDENTIFIED BY 'locker'
GRANT SELECT ON locking_privileges.* TO locker
locker> SELECT id FROM locking_privileges.t FOR UPDATE => error 1142
locker> SELECT (SELECT id FROM locking_privileges.t FOR UPDATE) => error 1142
locker> SET @id = (SELECT id FROM locking_privileges.t FOR UPDATE) => error 1142
locker> SELECT id FROM locking_privileges.t FOR SHARE => 1
GRANT DELETE ON locking_privileges.t TO locker
locker> SELECT id FROM locking_privileges.t FOR UPDATE => 1
locker> SHOW TABLES FROM mysql => error 1044
locker> SHOW FULL TABLES FROM mysql LIKE '%' => error 1044
locker> SHOW TABLE STATUS FROM mysql WHERE 1 => error 1044
SHOW TABLES FROM mysql ~> user
