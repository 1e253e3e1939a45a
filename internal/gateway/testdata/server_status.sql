-- The server reports what it counts, and rejects what it does not know.
SELECT 1
SELECT 2
BEGIN
ROLLBACK
SHOW STATUS LIKE 'com\_select' => Com_select,2
SHOW SESSION STATUS WHERE Variable_name IN ('Com_begin', 'Com_insert', 'Com_rollback', 'Questions') => Com_begin,1 | Com_insert,0 | Com_rollback,1 | Questions,6
SHOW GLOBAL STATUS WHERE Variable_name IN ('Com_select', 'Connections', 'Questions', 'Threads_connected', 'Threads_running') AND Value < 1 =>
SHOW GLOBAL STATUS LIKE 'Com_select' !~> ,[01]$
SELECT SLEEP(1)
SHOW GLOBAL STATUS LIKE 'Uptime' ~> ^Uptime,[1-9]
SHOW GLOBAL STATUS LIKE 'validate%' =>
SELECT COUNT(*) FROM information_schema.innodb_trx => error 1235
SELECT COUNT(*) FROM information_schema.innodb_cmp => 0
SELECT host FROM information_schema.processlist WHERE id = CONNECTION_ID() ~> ^127\.0\.0\.1:\d+ 
SELECT @@port <> 3306 => 1
