"""A row whose indexed value is truncated, as earlier releases and INSERT IGNORE store it, is named by `index verify` and survives a restore.

An import rejects such a row. --control uses a value that fits.
"""
import json

from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    handle = "north" if is_control else "northern-lights"
    root.run_sql("CREATE TABLE accounts (id INT PRIMARY KEY, name VARCHAR(30), UNIQUE KEY handle ((CAST(name AS CHAR(8)))))", "CREATE TABLE imported LIKE accounts",
                 f"INSERT IGNORE INTO accounts VALUES (1, 'south'), (2, '{handle}')")
    path = cluster.temporary_directory / "rows.csv"
    path.write_text(f"id,name\n1,south\n2,{handle}\n")
    process = cluster.try_command("import", "--table", "d.imported", str(path))
    yield "an import fails exactly for a truncated value", f"{process.returncode} {process.stdout} {process.stderr}", (process.returncode == 0) != is_control

    url = f"file://{cluster.temporary_directory}/backups"
    cluster.run_command("backup", "create", "--to", url)
    cluster.run_command("backup", "restore", "--from", url, "--table", "d.accounts", "--as", "d.restored")
    report = json.loads(cluster.run_command("index", "verify", "--json", "d.restored", "handle"))
    expected = (True, 2, [] if is_control else ["(northern) -> primary key (2)"])
    actual = (report["is_verified"], report["entry_count"], report.get("warning_entries"))
    yield expected, actual, actual != expected


run_reproduction(reproduce_bug)
