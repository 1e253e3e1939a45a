"""JSON_VALID fails the whole query with 1235 if one text value has 20 digits, such as an ICCID. --control stores 19 digits."""
from connectors_support import compare_result
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    digits = "8901410321111851072" + ("" if is_control else "0")
    root.run_sql("CREATE TABLE settings (id INT PRIMARY KEY, content TEXT)", f"""INSERT INTO settings VALUES (1, '{{"color": "red"}}'), (2, 'plain'), (3, '{digits}')""")
    yield compare_result(root, "SELECT id FROM settings WHERE JSON_VALID(content) AND content->>'$.color' = 'red'", "1", accepts_error=False)
    yield compare_result(root, "SELECT id FROM settings WHERE NOT JSON_VALID(content) AND id > 2", "no rows", accepts_error=False)


run_reproduction(reproduce_bug)
