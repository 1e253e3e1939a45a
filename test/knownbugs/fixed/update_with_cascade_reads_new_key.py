"""With a cascade, EXISTS after the assignment of the primary key was error 1235, and now stores other values than MySQL. --control assigns the key last."""
from connectors_support import compare_result
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE owners (id INT PRIMARY KEY, n INT)", "CREATE TABLE pets (id INT PRIMARY KEY, owner INT, FOREIGN KEY (owner) REFERENCES owners (id) ON UPDATE CASCADE)",
                 "INSERT INTO owners VALUES (1, 9), (2, 9), (3, 9)", "INSERT INTO pets VALUES (1, 1), (2, 1), (3, 2), (4, 3)")
    assignments = ["id = id + 100", "n = EXISTS (SELECT 1 FROM pets WHERE owner = owners.id)"]
    update = root.try_statement("UPDATE owners SET " + ", ".join(reversed(assignments) if is_control else assignments))
    yield compare_result(root, "SELECT id, n FROM owners ORDER BY id", "1,9 | 2,9 | 3,9" if update.is_sql_error() else "101,1 | 102,1 | 103,1")


run_reproduction(reproduce_bug)
