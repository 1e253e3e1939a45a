"""No command reads the rows of a table that accept-old-meta has orphaned. --control exports the table before any loss."""
import re

from harness import require_condition
from reproduction import run_reproduction
from upgrades_support import accept_old_meta

COLUMNS = ("id INT AUTO_INCREMENT PRIMARY KEY, dropped INT, name VARCHAR(20), data BLOB, price DECIMAL(9,2), ratio FLOAT, weight DOUBLE, created TIMESTAMP(3), duration TIME, born YEAR, "
           "state ENUM('2','1'), tags SET('a','b'), flags BIT(9), document JSON, doubled INT AS (price * 2) STORED")
ROWS = ("(1, 'it''s \\\\ é😀', x'00ff', -1.50, 0.1, 1e-300, '2020-01-02 03:04:05.678', '-10:00:01', 1999, '1', 'a,b', 300, '{\"a\": [1, \"é\"]}'), "
        "(2, '', '', NULL, NULL, NULL, NULL, NULL, 0, NULL, '', NULL, 'null')")
QUERY = "SELECT id, name, HEX(data), price, ratio + 0e0, weight, created, duration, born, state, tags, flags + 0, document, doubled, added FROM {} ORDER BY id"


def create_table(connection, name):
    connection.run_sql(f"CREATE TABLE {name} ({COLUMNS})", f"ALTER TABLE {name} DROP dropped, ADD added INT DEFAULT 7")


def reproduce_bug(cluster, is_control):
    cluster.start_with_database()
    cluster.copy_meta_directories()
    root = cluster.open_connection()
    create_table(root, "lost")
    root.run_sql(f"INSERT INTO lost (id, name, data, price, ratio, weight, created, duration, born, state, tags, flags, document) VALUES {ROWS}", "UPDATE lost SET added = NULL WHERE id = 2")
    expected_rows, keyspace_id = root.run_sql(QUERY.format("lost")).rows, str(int(cluster.list_ranges()[0]["start_key"][:8], 16))
    if not is_control:
        accept_old_meta(cluster)
        require_condition(lambda: re.search(rf"\[{keyspace_id}]", cluster.run_command("cluster", "delete-orphaned-data")), f"the orphaned keyspace_id={keyspace_id}")
    root = cluster.open_connection()
    create_table(root, "found")
    root.run_sql("CREATE TABLE narrow (id INT PRIMARY KEY)")
    root.run_sql(*cluster.try_command("cluster", "export-keyspace", keyspace_id, "--as", "d.found", "--accept-ambiguous-values").stdout.splitlines() or ["SELECT 0"])
    rows = root.run_sql(QUERY.format("found")).rows
    yield str(expected_rows), rows, rows != expected_rows
    process = cluster.try_command("cluster", "export-keyspace", keyspace_id, "--as", "d.narrow")
    yield "a table with too few columns is refused", process.stderr, "add its later columns" not in process.stderr


run_reproduction(reproduce_bug)
