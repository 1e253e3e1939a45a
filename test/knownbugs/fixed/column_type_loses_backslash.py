"""SHOW COLUMNS does not escape a backslash in an ENUM member, so a rename that repeats the type, as Knex does, changes the member. --control uses a dot."""
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    literal = "'App.User'" if is_control else r"'App\\User'"
    root.run_sql(f"CREATE TABLE comments (id INT PRIMARY KEY, kind ENUM('none', {literal}))")
    column_type = root.run_sql("SHOW FULL FIELDS FROM comments WHERE Field = 'kind'").rows[0][1]
    root.run_sql(f"ALTER TABLE comments CHANGE kind owner_kind {column_type}")
    result = root.try_statement(f"INSERT INTO comments VALUES (1, {literal})")
    yield f"OK for the member {literal}", f"{result} after CHANGE with the listed type {column_type}", result.error_code is not None


run_reproduction(reproduce_bug)
