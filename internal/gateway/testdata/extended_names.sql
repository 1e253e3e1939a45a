-- The results are those of MySQL 8.4, except for error 1235.
CREATE TABLE größe (id INT PRIMARY KEY, straße VARCHAR(20), price$ INT CHECK (price$ > 0), 数量 INT AS (price$ * 2), 1ä INT, ſet INT, KEY schlüssel (straße))
INSERT INTO größe (id, straße, price$, 1ä, ſet) VALUES (1, 'straße $x', 5, 7, 8)
UPDATE größe ä SET ä.price$ = 0 => error 3819
SELECT straße, 数量, größe.1ä, ſet FROM größe FORCE INDEX (schlüssel) WHERE price$ = 5 => straße $x,10,7,8
SELECT ä, x, `ö ü` FROM (SELECT `id`ä, straße`x`, 'ä\'ö' /* ä ` */ AS `ö ü` FROM größe) é => 1,straße $x,ä'ö
CREATE VIEW übersicht AS SELECT straße, price$ + 1 FROM größe
SELECT straße, `price$ + 1` FROM übersicht => straße $x,6
SHOW CREATE VIEW übersicht ~> `größe`.`price\$` \+ 1 as `price\$ \+ 1`
ALTER TABLE größe ADD über INT DEFAULT (price$ + 1) AFTER straße, ADD INDEX í (1ä)
SELECT über FROM größe => 6
b> SET sql_mode = 'ANSI_QUOTES'
b> SELECT "price$" + price$, "id"ä, 'ä"' FROM größe => 10,1,ä"
SELECT 1 AS $a$ => error 1064
SET @größe = 1 => error 1235
SELECT @a.ä => error 1235
