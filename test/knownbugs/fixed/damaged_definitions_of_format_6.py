"""Tables that format 6 has damaged open, and are repaired or named. --control creates them with the binary under test."""
# requires: 23a1ea9f
import os

from reproduction import run_reproduction

SETUP = [
    # The hidden row id is neither the first nor the last dropped field.
    "CREATE TABLE visits (gone INT, page INT, hits INT, KEY by_page (page))",
    "INSERT INTO visits VALUES (7, 10, 0), (7, 20, 0), (7, 30, 0), (7, 40, 0)",
    "ALTER TABLE visits DROP gone, ADD spare BIGINT UNSIGNED DEFAULT 9",
    "ALTER TABLE visits DROP spare, ADD id INT UNSIGNED AUTO_INCREMENT PRIMARY KEY FIRST",
    "INSERT INTO visits VALUES (9, 90, 0)",
    "CREATE TABLE clicks (id INT PRIMARY KEY, visit_id INT UNSIGNED, FOREIGN KEY (visit_id) REFERENCES visits (id) ON DELETE CASCADE)",
    "CREATE TABLE tags (id INT, label VARCHAR(4), PRIMARY KEY (label(4)))",
    "INSERT INTO tags VALUES (1, 'nort')",
    "CREATE TABLE rates (rate FLOAT(7,2), UNIQUE KEY (rate))",
    "INSERT INTO rates VALUES (1.23)",
    "ALTER TABLE rates MODIFY rate DOUBLE(7,2)",
    "CREATE TABLE scaled (amount INT, product TINYINT AS (amount))",
    "INSERT INTO scaled (amount) VALUES (100)",
    "CREATE TABLE parcels (a INT, CHECK (a > 0))",
    "RENAME TABLE parcels TO old_parcels",
    "CREATE TABLE staging (id INT PRIMARY KEY, a INT, b INT, FOREIGN KEY (a) REFERENCES staging (id), CONSTRAINT live_ibfk_1 FOREIGN KEY (b) REFERENCES staging (id))",
]
DAMAGE = ["ALTER TABLE scaled MODIFY product TINYINT AS (amount * 100)", "RENAME TABLE staging TO live"]
# Each step has statements, and the result of the last.
STEPS = [
    (["SET block_scan_mode = 'EAGER'", "SELECT SUM(id), COUNT(id) FROM visits IGNORE INDEX (by_page) WHERE hits = 0"], "19,5"),
    (["SET block_scan_mode = 'OFF'", "SELECT id, page, hits FROM visits"], "1,10,0 | 2,20,0 | 3,30,0 | 4,40,0 | 9,90,0"),
    (["UPDATE visits SET hits = id WHERE id <= 2", "INSERT INTO visits (id) VALUES (3) ON DUPLICATE KEY UPDATE hits = id", "SELECT SUM(hits) FROM visits"], "6"),
    (["INSERT INTO clicks VALUES (1, 4), (2, 1)", "DELETE FROM visits WHERE page = 40", "SELECT id FROM clicks"], "2"),
    (["CREATE UNIQUE INDEX by_id ON visits (hits, id)", "SELECT id FROM visits FORCE INDEX (by_id) ORDER BY hits"], "9 | 1 | 2 | 3"),
    (["ALTER TABLE visits FORCE", "SELECT id, page FROM visits"], "1,10 | 2,20 | 3,30 | 9,90"),
    (["CREATE TABLE similar LIKE tags", "ALTER TABLE tags MODIFY label VARCHAR(16)", "REPLACE INTO tags VALUES (2, 'north')", "SELECT id FROM tags"], "1 | 2"),
    (["UPDATE rates SET rate = ROUND(rate, 2)", "INSERT IGNORE INTO rates VALUES (1.23)", "SELECT COUNT(*) FROM rates"], "1"),
    (["ALTER TABLE scaled MODIFY product INT AS (amount * 100)", "SELECT * FROM scaled"], "100,10000"),
    (["ALTER TABLE old_parcels ADD b INT", "SELECT COUNT(*) FROM old_parcels"], "0"),
]


def reproduce_bug(cluster, is_control):
    new_binary = cluster.binary
    if not is_control:
        cluster.binary = os.environ["RANGEFILL_RELEASED_BINARY"]
    root = cluster.start_with_database()
    root.run_sql(*SETUP, *([] if is_control else DAMAGE))
    if not is_control:
        cluster.binary = new_binary
        cluster.stop_nodes()
        cluster.start_nodes()
        root = cluster.open_connection()
        result = root.try_statement("SELECT * FROM scaled")
        yield "an error that names the column product", str(result), "product" not in result.error_message
        result = root.try_statement("ALTER TABLE live ADD c INT")
        yield "an error that names live_ibfk_1", str(result), "live_ibfk_1" not in result.error_message
        root.run_sql("ALTER TABLE live DROP FOREIGN KEY live_ibfk_1", "ALTER TABLE live ADD c INT")
    for statements, expected in STEPS:
        results = [root.try_statement(statement) for statement in statements]
        errors = [str(result) for result in results if result.error_code is not None]
        yield f"{expected} after {statements}", f"{results[-1]} {errors}", bool(errors) or str(results[-1]) != expected


run_reproduction(reproduce_bug)
