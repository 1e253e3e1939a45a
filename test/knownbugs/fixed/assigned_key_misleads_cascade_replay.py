"""An UPDATE that assigns the primary key before a subquery on its children stores other values than MySQL, or gets 1235 needlessly. --control has no foreign key."""
from connectors_support import compare_result
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    foreign_key = "" if is_control else ", FOREIGN KEY (parent_id) REFERENCES parents (id) ON UPDATE CASCADE"
    root.run_sql("CREATE TABLE parents (id INT PRIMARY KEY, n INT)", f"CREATE TABLE children (id INT PRIMARY KEY, parent_id INT{foreign_key})",
                 "INSERT INTO parents VALUES (101, 0), (102, 0), (103, 0)", "INSERT INTO children VALUES (1, 101), (2, 101), (3, 102), (4, 103)", "BEGIN")
    if not root.try_statement("UPDATE parents SET id = id - 100, n = (SELECT COUNT(*) FROM children WHERE parent_id < parents.id)").is_sql_error():
        yield compare_result(root, "SELECT * FROM parents ORDER BY id", "1,0 | 2,0 | 3,0" if is_control else "1,0 | 2,2 | 3,3")
    root.run_sql("ROLLBACK")
    yield compare_result(root, "UPDATE parents SET id = id + 1000, n = (SELECT COUNT(*) FROM children WHERE parent_id = parents.id - 1000)", "OK", accepts_error=False)
    yield compare_result(root, "SELECT * FROM parents ORDER BY id", "1101,2 | 1102,1 | 1103,1")


run_reproduction(reproduce_bug)
