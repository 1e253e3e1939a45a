"""DELETE ... LIMIT with a grouped list deletes other rows than each plan of MySQL 8.4, which materializes no subquery under LIMIT. --control omits the foreign key."""
from reproduction import run_reproduction

# A case has a condition, and MySQL's remaining ids with and without the foreign key.
CASES = [
    ("id IN (SELECT MAX(receiver) FROM transfers WHERE sender = 1 GROUP BY sender, receiver)", "2 | 3", "3"),
    ("id NOT IN (SELECT receiver FROM transfers WHERE receiver > 1 GROUP BY receiver)", "3", "2 | 3"),
]


def reproduce_bug(cluster, is_control):
    connection = cluster.start_with_database()
    foreign_key = "" if is_control else ", FOREIGN KEY (sender) REFERENCES accounts (id) ON DELETE CASCADE"
    connection.run_sql("CREATE TABLE accounts (id INT PRIMARY KEY)", f"CREATE TABLE transfers (sender INT, receiver INT{foreign_key})",
                       "INSERT INTO accounts VALUES (1), (2), (3)", "INSERT INTO transfers VALUES (1, 2), (3, 3), (1, 1)")
    for condition, *remaining_ids in CASES:
        connection.run_sql("BEGIN")
        result = connection.try_statement(f"DELETE FROM accounts WHERE {condition} LIMIT 100")
        actual = str(connection.run_sql("SELECT id FROM accounts ORDER BY id"))
        connection.run_sql("ROLLBACK")
        yield f"error 1235 or the ids {remaining_ids[is_control]} after `{condition}`", f"{result}, {actual}", result.error_code != 1235 and actual != remaining_ids[is_control]


run_reproduction(reproduce_bug)
