"""verify-rows, and so `cluster status` after finalize-upgrade, calls rows INVALID that the same binary has accepted, and export-keyspace prints statements that fail.

--control stores values without those properties.
"""
from reproduction import run_reproduction

# Each case has a table name, an sql_mode, its columns, the trigger, and the control value.
CASES = [("float_limit", "STRICT_ALL_TABLES", "v FLOAT(8,2)", "999999.99", "19.99"),
         ("negative_float_limit", "STRICT_ALL_TABLES", "v FLOAT(12,4)", "-99999999.9999", "-19.99"),
         ("check_warning", "", "v INT, CHECK (10 / v > 1)", "0", "2"),
         ("empty_enum", "", "v ENUM('a')", "'unknown'", "'a'")]


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    for table, sql_mode, columns, trigger, control in CASES:
        root.run_sql(f"SET sql_mode = '{sql_mode}'", f"CREATE TABLE {table} (id INT PRIMARY KEY, {columns})", f"INSERT INTO {table} VALUES (1, {control if is_control else trigger})")
        process = cluster.try_command("cluster", "verify-rows", f"d.{table}")
        yield f"{table} passes verify-rows", process.stdout.strip(), process.returncode != 0
        keyspace_id = next(int(descriptor["start_key"][:8], 16) for descriptor in cluster.list_ranges() if descriptor["table"] == f"d.{table}")
        statements = cluster.run_command("cluster", "export-keyspace", str(keyspace_id), "--as", f"d.{table}").splitlines()
        query = f"SELECT id, v + 0e0 FROM {table}"
        expected_rows = root.run_sql(query).rows
        root.run_sql(f"DELETE FROM {table}")
        errors = [str(result) for result in map(root.try_statement, statements) if result.error_code is not None]
        rows = root.run_sql(query).rows
        yield f"the export of {table} loads {expected_rows}", f"{rows} with errors={errors}", bool(errors) or rows != expected_rows


run_reproduction(reproduce_bug)
