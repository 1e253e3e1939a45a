"""A write with SYSDATE, UUID or a materialized random sample gets 1235, although each cascade changes only the written row's own children. --control uses deterministic functions."""
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE users (id INT PRIMARY KEY, code VARCHAR(60) UNIQUE)",
                 "CREATE TABLE sessions (id INT PRIMARY KEY, user_id INT, code VARCHAR(60), expires_at DATETIME, FOREIGN KEY (user_id) REFERENCES users (id) ON DELETE CASCADE, "
                 "FOREIGN KEY (code) REFERENCES users (code) ON DELETE CASCADE ON UPDATE CASCADE)",
                 "INSERT INTO users VALUES (1, 'a'), (2, 'b'), (3, 'c')", "INSERT INTO sessions VALUES (1, 1, 'a', '2020-01-01'), (2, 2, 'b', '2020-01-01')")
    clock, order, suffix = ("NOW()", "id", "MD5(code)") if is_control else ("SYSDATE()", "RAND()", "UUID()")
    for statement in (f"DELETE FROM users WHERE id IN (SELECT user_id FROM sessions WHERE expires_at < {clock})",
                      f"DELETE users FROM users JOIN sessions ON user_id = users.id WHERE expires_at < {clock}",
                      f"DELETE FROM users WHERE id IN (SELECT user_id FROM (SELECT user_id FROM sessions ORDER BY {order} LIMIT 2) sample)",
                      f"UPDATE users SET code = CONCAT((SELECT COUNT(*) FROM sessions WHERE code = users.code), '-', {suffix}) WHERE id < 3"):
        root.run_sql("BEGIN")
        result = root.try_statement(statement)
        yield f"2 affected rows for `{statement}`", f"{result}, {result.affected_rows} rows", result.affected_rows != 2
        root.run_sql("ROLLBACK")


run_reproduction(reproduce_bug)
