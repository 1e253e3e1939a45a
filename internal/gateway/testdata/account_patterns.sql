CREATE TABLE t (id INT PRIMARY KEY)
CREATE USER masked IDENTIFIED BY 'masked', masked@'127.0.0.0/8' IDENTIFIED BY 'masked', masked@'10.0.0.0/24' IDENTIFIED BY 'masked'
masked> SELECT CURRENT_USER() => masked@127.0.0.0/8
CREATE USER dotted@'127.0.0.0/255.0.0.0' IDENTIFIED BY 'dotted', dotted@'64.0.0.0/2' IDENTIFIED BY 'dotted'
dotted> SELECT CURRENT_USER() => dotted@127.0.0.0/255.0.0.0
CREATE USER masked@'10.0.0.1/8' => error 1235
CREATE ROLE rrrrrrrrrrrrrrrrrrrrrrrrrrrrrrrrrrrrrrrrrrrrrrrrrrrrrrrrrrrrrrrrr => error 1059

GRANT SELECT ON `account%`.* TO masked => error 1235
GRANT SELECT ON `account\_patterns`.* TO masked@'127.0.0.0/8' WITH GRANT OPTION
masked> SELECT COUNT(*) FROM account_patterns.t => 0
REVOKE SELECT ON `account\_patterns`.* FROM masked@'127.0.0.0/8'
masked> SELECT COUNT(*) FROM account_patterns.t => error 1142
masked> SHOW GRANTS ~> USAGE ON `account_patterns`.* WITH GRANT OPTION
GRANT USAGE ON *.* TO masked WITH GRANT OPTION
SHOW GRANTS FOR masked => GRANT USAGE ON *.* TO `masked`@`%` WITH GRANT OPTION

CREATE ROLE without_host
DROP ROLE IF EXISTS without_host@''
SELECT COUNT(*) FROM mysql.user WHERE User = 'without_host' => 0
