"""A running ALTER TABLE switches the definition while another session holds LOCK TABLES, so a dump pairs the old columns with the new rows. --control takes the lock after the statement has ended."""
import json

from harness import insert_rows, require_condition, start_thread
from reproduction import run_reproduction

ROW_COUNT = 3000


def reproduce_bug(cluster, is_control):
    connection = cluster.start_with_database()
    connection.run_sql(f"SET GLOBAL index_build_max_rows_per_second = {ROW_COUNT}")
    for mode in ("READ", "WRITE"):
        table, holder = f"locked_{mode.lower()}", cluster.open_connection()
        connection.run_sql(f"CREATE TABLE {table} (id INT PRIMARY KEY, price INT, quantity INT)")
        insert_rows(connection, table, ROW_COUNT, lambda row_id: f"{row_id}, 500, 2")
        change = start_thread(connection.run_sql, f"ALTER TABLE {table} MODIFY quantity INT UNSIGNED AFTER id")
        require_condition(lambda: any(job["state"] == "running" for job in json.loads(cluster.run_command("job", "list", "--json")) or []), "a running job")
        if is_control:
            change.result(60)
        holder.run_sql(f"LOCK TABLES {table} {mode}")
        columns = [line.split("`")[1] for line in holder.run_sql(f"SHOW CREATE TABLE {table}").rows[0][1].splitlines() if line.startswith("  `")]
        try:
            change.result(15)
        except TimeoutError:
            pass  # As in MySQL, the statement waits for UNLOCK TABLES.
        if mode == "WRITE":
            values = {"id": "1", "price": "500", "quantity": "2"}
            holder.try_statement(f"REPLACE INTO {table} VALUES ({', '.join(values[column] for column in columns)})")
        result = holder.try_statement(f"SELECT {'*' if mode == 'READ' else ', '.join(columns)} FROM {table} WHERE id = 1")
        row = dict(zip(columns, result.rows[0], strict=False)) if result.rows else str(result)
        yield f"under LOCK TABLES {mode}, the columns of SHOW CREATE TABLE stay valid: price=500, quantity=2", row, bool(result.rows) and row["price"] != "500"
        holder.run_sql("UNLOCK TABLES")
        change.result(60)


run_reproduction(reproduce_bug)
