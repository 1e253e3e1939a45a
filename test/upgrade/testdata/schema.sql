CREATE DATABASE app;
CREATE TABLE app.types (
  id INT PRIMARY KEY,
  tiny TINYINT, small SMALLINT UNSIGNED, medium MEDIUMINT, big BIGINT, big_unsigned BIGINT UNSIGNED, flag BOOLEAN, bits BIT(12),
  single FLOAT, dual_precision DOUBLE, price DECIMAL(10,2), precise DECIMAL(50,20),
  day DATE, moment DATETIME(6), stamp TIMESTAMP NULL, duration TIME, calendar_year YEAR,
  code CHAR(4), name VARCHAR(40), exact_name VARCHAR(40) COLLATE utf8mb4_bin, padded_name VARCHAR(40) COLLATE utf8mb4_general_ci, body TEXT,
  size ENUM('small','medium','large'), colors SET('red','green','blue'),
  digest BINARY(4), bytes VARBINARY(40), image BLOB, document JSON,
  KEY created_with_table (tiny, small)
);
CREATE TABLE app.customers (
  id BIGINT AUTO_INCREMENT PRIMARY KEY, email VARCHAR(60) NOT NULL, credit INT NOT NULL DEFAULT 7 CHECK (credit >= 0), UNIQUE KEY by_email (email)
);
CREATE TABLE app.text_keys (region VARCHAR(10), day DATE, total DECIMAL(12,3), PRIMARY KEY (region, day));
CREATE TABLE app.events (source INT, message VARCHAR(40), KEY by_source (source));
CREATE TABLE app.imported (id INT PRIMARY KEY, name VARCHAR(20), price DECIMAL(8,2), day DATE, ratio DOUBLE, body TEXT, KEY by_name (name));
CREATE TABLE app.debits (id INT PRIMARY KEY, amount INT, KEY by_amount (amount));
CREATE TABLE app.credits (id INT PRIMARY KEY, amount INT, KEY by_amount (amount));
CREATE TABLE app.recent (id INT PRIMARY KEY, payload VARBINARY(40));
CREATE TABLE app.dropped (id INT PRIMARY KEY);
INSERT INTO app.dropped VALUES (1);
DROP TABLE app.dropped;

INSERT INTO app.types (id) VALUES (1);
INSERT INTO app.types VALUES
  (2, -128, 0, -8388608, -9223372036854775808, 0, FALSE, b'0', -1.5, -2.5e-100, -99999999.99, -123456789012345678901234567890.12345678901234567890,
   '1000-01-01', '1000-01-01 00:00:00.000001', '1970-01-01 00:00:01', '-838:59:59', 1901,
   '', '', '', '', '', 'small', '', x'00000000', x'', x'', '{"name": ""}'),
  (3, 127, 65535, 8388607, 9223372036854775807, 18446744073709551615, TRUE, b'111111111111', 1.5, 2.5e100, 99999999.99, 0.00000000000000000001,
   '9999-12-31', '9999-12-31 23:59:59.999999', '2038-01-19 03:14:07', '838:59:59', 2155,
   'abcd', 'Straße', 'Straße', 'Émile', REPEAT('long text ', 2000), 'large', 'red,blue', x'ff00ff00', x'00ff0001', UNHEX(REPEAT('00fe', 9000)),
   '{"name": "Zoë", "list": [1, 2.5, null, true], "big": 9007199254740993}');
INSERT INTO app.types
  SELECT id + 10, id % 100, id * 7, -id, id * 1000003, id * 5, id % 2, id, id / 4, id / 8, id / 4, id / 16,
    DATE_ADD('2020-01-01', INTERVAL id DAY), DATE_ADD('2020-01-01 00:00:00.25', INTERVAL id MINUTE), DATE_ADD('2020-01-01 00:00:00', INTERVAL id HOUR), '12:34:56', 1950 + id % 100,
    HEX(id), CONCAT('Name ', id), CONCAT('Name ', id), CONCAT('Name ', id), REPEAT(MD5(id), 1 + id % 20), 'medium', 'green', UNHEX(LEFT(MD5(id), 8)), UNHEX(MD5(id)), UNHEX(REPEAT(MD5(id), 30)),
    JSON_OBJECT('name', CONCAT('n', id))
  FROM shop.orders WHERE id <= 300;
INSERT INTO app.customers (email) SELECT CONCAT('User', id, '@example.com') FROM shop.orders WHERE id <= 50 ORDER BY id;
INSERT INTO app.text_keys VALUES ('north', '2024-02-29', 1.125), ('Süd', '2024-03-01', -2), ('', '2000-01-01', NULL);
INSERT INTO app.events VALUES (1, 'repeated'), (1, 'repeated'), (NULL, NULL), (2, 'other');

ALTER TABLE app.types
  ADD INDEX by_integers (medium, big DESC, big_unsigned, flag, bits),
  ADD INDEX by_fractions (single, dual_precision DESC, price, precise),
  ADD INDEX by_times (day, moment DESC, stamp, duration, calendar_year),
  ADD UNIQUE INDEX by_name (name),
  ADD INDEX by_collations (exact_name DESC, padded_name, code),
  ADD INDEX by_prefixes (body(10), image(5)),
  ADD INDEX by_members (size, colors, digest, bytes),
  ADD INDEX by_json ((JSON_UNQUOTE(JSON_EXTRACT(document, '$.name')))),
  ADD INDEX by_arithmetic ((medium + 1), (YEAR(day)));
CREATE INDEX by_lower_email ON app.customers ((LOWER(email)));
CREATE INDEX by_total ON app.text_keys (total) INVISIBLE;
CREATE INDEX by_customer ON shop.orders (customer_id, created_at);

CREATE ROLE reader;
GRANT SELECT ON app.customers TO reader;
CREATE USER analyst IDENTIFIED BY 'example-password';
GRANT reader TO analyst;
GRANT SELECT, INSERT ON app.events TO analyst;
