CREATE TABLE Orders (id INT PRIMARY KEY)
CREATE USER clerk IDENTIFIED BY 'clerk'

-- The letter case of a name affects neither GRANT nor REVOKE.
GRANT SELECT ON Revocation.* TO clerk
clerk> SELECT COUNT(*) FROM revocation.orders => 0
REVOKE SELECT ON Revocation.Orders FROM clerk => error 1147
REVOKE INSERT ON Revocation.* FROM clerk => error 1141
REVOKE IF EXISTS INSERT ON Revocation.* FROM clerk
REVOKE SELECT ON Revocation.* FROM clerk
clerk> SELECT COUNT(*) FROM revocation.orders => error 1044
GRANT SELECT ON Revocation.Orders TO clerk
GRANT INSERT ON Revocation.Orders TO clerk
GRANT DELETE ON Revocation.* TO clerk
clerk> INSERT INTO revocation.orders VALUES (1)
clerk> SELECT COUNT(*) FROM revocation.orders => 1
REVOKE SELECT ON REVOCATION.ORDERS FROM clerk
clerk> SELECT COUNT(*) FROM revocation.orders => error 1142
REVOKE ALL ON Orders FROM clerk
clerk> INSERT INTO revocation.orders VALUES (2) => error 1142
GRANT EXECUTE ON PROCEDURE Rangefill.Pause_Job TO clerk
clerk> CALL rangefill.pause_job(1) => error 1227
REVOKE EXECUTE ON PROCEDURE Rangefill.Pause_Job FROM clerk
clerk> CALL rangefill.pause_job(1) => error 1142

-- An account grants only what it has.
GRANT SELECT ON `*`.* TO clerk => error 1235
GRANT UPDATE ON *.* TO clerk
clerk> GRANT SUPER ON *.* TO clerk => error 1142
GRANT SELECT ON rangefill.* TO clerk WITH GRANT OPTION
clerk> GRANT EXECUTE ON PROCEDURE rangefill.pause_job TO clerk => error 1142
clerk> GRANT UPDATE ON rangefill.* TO clerk

-- ALL ON *.* includes the grants on databases and tables.
GRANT SELECT ON Orders TO clerk
GRANT DELETE ON Revocation.* TO clerk
REVOKE ALL ON *.* FROM clerk
clerk> SELECT COUNT(*) FROM revocation.orders => error 1044
