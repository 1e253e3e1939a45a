"""After accept-old-meta has undone an ADD COLUMN, another new column must not show the values of the undone one.

The copy of the meta nodes precedes finalize-upgrade. With --control, it follows finalize-upgrade.
"""
# requires: 3983302

from harness import require_condition
from reproduction import run_reproduction
from upgrades_support import accept_old_meta, start_previous_release, upgrade_stopped_cluster


def finalize_upgrade(cluster):
    require_condition(lambda: cluster.try_command("cluster", "finalize-upgrade").returncode == 0, "a successful finalize-upgrade")


def reproduce_bug(cluster, is_control):
    start_previous_release(cluster).run_sql("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1), (2)")
    connection = upgrade_stopped_cluster(cluster, must_finalize=is_control)
    cluster.copy_meta_directories()
    finalize_upgrade(cluster)
    connection.run_sql("ALTER TABLE t ADD COLUMN salary INT", "UPDATE t SET salary = 90000 WHERE id = 1")
    accept_old_meta(cluster)
    finalize_upgrade(cluster)
    connection = cluster.open_connection()
    connection.run_sql("ALTER TABLE t ADD COLUMN discount INT")
    rows = str(connection.try_statement("SELECT id, discount FROM t ORDER BY id"))
    yield "1,NULL | 2,NULL", rows, rows != "1,NULL | 2,NULL"


run_reproduction(reproduce_bug)
