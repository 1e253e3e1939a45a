CREATE TABLE t (a TEXT, b LONGTEXT, c VARCHAR(5))
SELECT character_maximum_length, character_octet_length FROM information_schema.columns WHERE table_schema = DATABASE() ORDER BY ordinal_position => 65535,65535 | 4294967295,4294967295 | 5,20
