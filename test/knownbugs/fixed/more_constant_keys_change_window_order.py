"""In a repeated hour, a window beside BETWEEN 1 AND 1, a row IN, or a prepared EXISTS (... LIMIT ?) sorts by local times, and MySQL by instants. --control uses UTC."""
from connectors_support import compare_result
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE users (id INT PRIMARY KEY, n INT)", "INSERT INTO users VALUES (1, 0), (2, 0)", "CREATE TABLE events (id INT PRIMARY KEY, at TIMESTAMP, user_id INT)",
                 "INSERT INTO events VALUES (1, '2024-10-27 00:10:00', 1), (2, '2024-10-27 00:50:00', 1), (3, '2024-10-27 01:20:00', 1)",
                 f"SET time_zone = '{'+00:00' if is_control else 'Europe/Berlin'}'")
    prefix, expected = "SELECT events.id, ROW_NUMBER() OVER (ORDER BY at) FROM events", "1,1 | 2,2 | 3,3"
    for condition in ("users.id BETWEEN 1 AND 1", "(users.id, n) IN ((1, 0))"):
        yield compare_result(root, f"{prefix} JOIN users ON users.id = user_id WHERE {condition} ORDER BY 1", expected, accepts_error=False)
    result = root.try_statement(f"{prefix} WHERE EXISTS (SELECT 1 FROM users WHERE users.id = user_id LIMIT ?) ORDER BY 1", [1])
    yield f"{expected} for EXISTS (... LIMIT ?)", str(result), str(result) != expected


run_reproduction(reproduce_bug)
