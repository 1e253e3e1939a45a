"""DELETE ... LIMIT of over 1,000 rows with a list of group keys deletes a row that MySQL 8.4 keeps. --control omits the foreign key."""
from connectors_support import compare_result
from harness import insert_rows
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    connection = cluster.start_with_database()
    foreign_key = "" if is_control else ", FOREIGN KEY (sender) REFERENCES accounts (id) ON DELETE CASCADE"
    connection.run_sql("CREATE TABLE accounts (id INT PRIMARY KEY)", f"CREATE TABLE transfers (sender INT, receiver INT{foreign_key})")
    insert_rows(connection, "accounts", 1200, str)
    insert_rows(connection, "transfers", 1200, lambda row_id: f"{min(row_id, 1199)}, {row_id}")
    result = connection.try_statement("DELETE FROM accounts WHERE id IN (SELECT receiver FROM transfers GROUP BY receiver) LIMIT 2000")
    expected = "0,NULL" if is_control else "1200,1" if result.error_code == 1235 else "1,1200"
    yield compare_result(connection, "SELECT COUNT(*), MIN(id) FROM accounts", expected, accepts_error=False)


run_reproduction(reproduce_bug)
