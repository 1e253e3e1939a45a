SELECT USER(), CURRENT_USER() => root@127.0.0.1,root@%
SET @login = USER()
SELECT @login => root@127.0.0.1
CREATE TABLE audited (id INT PRIMARY KEY, author VARCHAR(99) DEFAULT (USER()))
INSERT INTO audited (id) VALUES (1)
SELECT author FROM audited ~> ^root@
SELECT * FROM missing => error 1146
SHOW WARNINGS ~> ^Error,1146,
CREATE DATABASE counted_database
SELECT ROW_COUNT() => 1
SAVEPOINT sssssssssssssssssssssssssssssssssssssssssssssssssssssssssssssssss => error 1059

CREATE TABLE t (id INT PRIMARY KEY, v INT, KEY by_v (v))
CREATE INDEX redundant_v ON t (v)
SHOW WARNINGS ~> ^Warning,1831,

-- Without SELECT, a failed build quotes one value.
INSERT INTO t VALUES (1, 1), (2, 1), (3, 2), (4, 2)
CREATE USER key_creator IDENTIFIED BY 'key_creator'
GRANT INDEX ON session_diagnostics.t TO key_creator
key_creator> CREATE UNIQUE INDEX unique_v ON session_diagnostics.t (v) ~> ^error 1062 [^;]*$
CREATE UNIQUE INDEX unique_v ON t (v) ~> also duplicated
