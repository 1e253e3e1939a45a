"""LAST_INSERT_ID(id) clamps an unsigned id to 2^63-1, so the upsert that returns an existing id changes the primary key. --control uses an id below 2^63."""
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    row_id = 2**62 if is_control else 2**63 + 1000
    root.run_sql("CREATE TABLE tags (id BIGINT UNSIGNED PRIMARY KEY AUTO_INCREMENT, name VARCHAR(20) NOT NULL UNIQUE)", f"INSERT INTO tags VALUES ({row_id}, 'fragile')")
    result = root.try_statement("INSERT INTO tags (name) VALUES ('fragile') ON DUPLICATE KEY UPDATE id = LAST_INSERT_ID(id)")
    stored_id = str(root.run_sql("SELECT id FROM tags"))
    is_bug = stored_id != str(row_id) or not result.is_sql_error() and result.insert_id != row_id
    yield f"stored_id={row_id}, insert_id={row_id}", f"{result}, stored_id={stored_id}, insert_id={result.insert_id}", is_bug


run_reproduction(reproduce_bug)
