SELECT id, tiny, small, medium, big, big_unsigned, flag, bits, single, dual_precision, price, precise FROM app.types ORDER BY id
SELECT id, day, moment, stamp, calendar_year, code, name, exact_name, padded_name, body, size, colors, digest, bytes, image FROM app.types ORDER BY id
SELECT id FROM app.types WHERE duration = '12:34:56' OR duration = '-838:59:59' ORDER BY id
SELECT id, JSON_UNQUOTE(JSON_EXTRACT(document, '$.name')), JSON_EXTRACT(document, '$.big'), JSON_EXTRACT(document, '$.list[1]') FROM app.types ORDER BY id
SELECT * FROM app.customers ORDER BY id
SELECT * FROM app.text_keys ORDER BY day
SELECT * FROM app.events ORDER BY source
SELECT * FROM app.imported ORDER BY id
SELECT * FROM shop.orders ORDER BY id
SELECT total FROM app.text_keys WHERE region = 'sud' AND day = '2024-03-01'
SELECT id FROM app.types FORCE INDEX (created_with_table) WHERE tiny = 5 ORDER BY id
SELECT id FROM app.types FORCE INDEX (by_integers) WHERE medium < -290 ORDER BY id
SELECT id FROM app.types FORCE INDEX (by_fractions) WHERE single = 1.5 ORDER BY id
SELECT id FROM app.types FORCE INDEX (by_times) WHERE day > '2020-10-01' ORDER BY id
SELECT id FROM app.types FORCE INDEX (by_name) WHERE name = 'STRASSE'
SELECT id FROM app.types FORCE INDEX (by_collations) WHERE exact_name = 'Straße' AND padded_name = 'emile '
SELECT id FROM app.types FORCE INDEX (by_prefixes) WHERE body LIKE 'long text long%'
SELECT id FROM app.types FORCE INDEX (by_members) WHERE size = 'large'
SELECT id FROM app.types FORCE INDEX (by_json) WHERE JSON_UNQUOTE(JSON_EXTRACT(document, '$.name')) = 'n17'
SELECT id FROM app.types FORCE INDEX (by_arithmetic) WHERE medium + 1 = -16
SELECT id FROM app.customers FORCE INDEX (by_lower_email) WHERE LOWER(email) = 'user9@example.com'
SELECT message FROM app.events FORCE INDEX (by_source) WHERE source = 1
SELECT id FROM app.imported FORCE INDEX (by_name) WHERE name = 'item 3' ORDER BY id
SELECT customer_id, created_at, id FROM shop.orders FORCE INDEX (by_customer) ORDER BY customer_id, created_at, id
