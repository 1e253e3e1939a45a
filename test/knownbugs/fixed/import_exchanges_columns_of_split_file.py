"""Only the first part of a split export has the header, and the others are read in table order. --control repeats the header in each part."""
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root, header = cluster.start_with_database(), "id,payee,payer\n"
    root.run_sql("CREATE TABLE transfers (id INT PRIMARY KEY, payer INT, payee INT)")
    paths = [cluster.temporary_directory / name for name in ("part-aa", "part-ab")]
    paths[0].write_text(header + "1,200,100\n")
    paths[1].write_text((header if is_control else "") + "2,200,100\n")
    process = cluster.try_command("import", "--table", "d.transfers", *map(str, paths))
    rows = str(root.run_sql("SELECT id, payer, payee FROM transfers ORDER BY id"))
    yield "1,100,200 | 2,100,200, or an error", f"exit status {process.returncode}: {rows}", process.returncode == 0 and rows != "1,100,200 | 2,100,200"


run_reproduction(reproduce_bug)
