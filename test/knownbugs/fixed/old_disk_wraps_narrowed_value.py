"""After accept-old-disk, a value that exceeds a later, narrower type reads as another value. --control takes the copy after its row is deleted."""
from operator_support import STORE_NAMES, accept_old_disks, copy_directories
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    deletion = "DELETE FROM payments WHERE id = 2"
    cluster.start_with_database().run_sql("CREATE TABLE payments (id INT PRIMARY KEY, amount BIGINT)", "INSERT INTO payments VALUES (1, 1), (2, 5000000000)", *[deletion] * is_control)
    copy_directories(cluster, STORE_NAMES)
    cluster.open_connection().run_sql(deletion, "ALTER TABLE payments MODIFY amount INT")
    accept_old_disks(cluster)
    amounts = cluster.try_sql("SELECT amount FROM d.payments ORDER BY id")
    yield "only values that were stored, or an error", str(amounts), not {row[0] for row in amounts.rows or []} <= {"1", "5000000000"}
    cluster.open_connection().run_sql("ALTER TABLE payments MODIFY amount BIGINT")
    amounts, expected = str(cluster.try_sql("SELECT amount FROM d.payments ORDER BY id")), "1" if is_control else "1 | 5000000000"
    yield f"{expected} after a widening", amounts, amounts != expected


run_reproduction(reproduce_bug)
