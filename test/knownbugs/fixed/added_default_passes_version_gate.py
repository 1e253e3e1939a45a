"""Before finalize-upgrade, ADD COLUMN gives existing rows another value of its default than new rows get. --control finalizes first."""
# requires: 23a1ea9f
from connectors_support import compare_result
from reproduction import run_reproduction
from upgrades_support import start_previous_release, upgrade_stopped_cluster


def reproduce_bug(cluster, is_control):
    insertion = "INSERT INTO t (id, price, title) VALUES ({}, 1.5, 'C++ $5!')"
    root = start_previous_release(cluster, variable_name="RANGEFILL_RELEASED_BINARY")
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, price DECIMAL(6,2), title VARCHAR(30))", insertion.format(1))
    root = upgrade_stopped_cluster(cluster, "RANGEFILL_RELEASED_BINARY", must_finalize=is_control)
    columns = (("share", "DECIMAL(20,10) DEFAULT (ROUND(price / 7, 9))", "0.2142860000"), ("slug", "VARCHAR(30) DEFAULT (REGEXP_REPLACE(title, '[[:punct:]]', ''))", "C++ $5"))
    added = [column for column in columns if not root.try_statement(f"ALTER TABLE t ADD {column[0]} {column[1]}").is_sql_error()]
    root.run_sql(insertion.format(2))
    yield compare_result(root, "SELECT id FROM t ORDER BY id", "1 | 2", accepts_error=False)
    for name, _, expected in added:
        yield compare_result(root, f"SELECT {name} FROM t ORDER BY id", f"{expected} | {expected}")


run_reproduction(reproduce_bug)
