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

-- A host in another letter case names the same account in MySQL, so it must not count as unknown.
CREATE USER courier@'LocalHost' IDENTIFIED BY 'courier'
DROP USER IF EXISTS courier@localhost => error 1235
ALTER USER IF EXISTS courier@localhost IDENTIFIED BY 'changed' => error 1235
REVOKE SELECT ON *.* FROM courier@localhost IGNORE UNKNOWN USER => error 1235
CREATE USER IF NOT EXISTS courier@localhost => error 1235

-- No statement drops a requirement for TLS silently.
CREATE USER salted IDENTIFIED WITH caching_sha2_password BY 'first'
ALTER USER salted IDENTIFIED BY 'second'
SELECT plugin FROM mysql.user WHERE user = 'salted' => caching_sha2_password
CREATE USER unencrypted REQUIRE CIPHER '' => error 1235
CREATE USER unencrypted REQUIRE ISSUER '' => error 1235
CREATE USER unencrypted IDENTIFIED BY 'unencrypted' REQUIRE NONE
