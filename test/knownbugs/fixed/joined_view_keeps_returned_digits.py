"""Sums in a join use digits of a view's JSON_VALUE ... RETURNING DECIMAL that MySQL has rounded, and JSON gets padding. --control stores two decimals."""
from connectors_support import compare_result
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    first, second, third = ("1.26", "2.25", '"10.00"') if is_control else ("1.255", "2.245", "10")
    root.run_sql("CREATE TABLE products (id INT PRIMARY KEY, category INT, doc JSON)", "CREATE TABLE categories (id INT PRIMARY KEY, name VARCHAR(9))",
                 "INSERT INTO categories VALUES (1, 'a'), (2, 'b')",
                 f"""INSERT INTO products VALUES (1, 1, '{{"a": {first}}}'), (2, 1, '{{"a": {second}}}'), (3, 2, '{{"a": {third}}}'), (4, 2, '{{"a": 20}}')""",
                 "CREATE VIEW v AS SELECT id, category, JSON_VALUE(doc, '$.a' RETURNING DECIMAL(6,2)) price FROM products")
    yield compare_result(root, "SELECT c.id, SUM(price) FROM categories c LEFT JOIN v ON c.id = category GROUP BY c.id ORDER BY 1", "1,3.51 | 2,30.00")
    yield compare_result(root, "SELECT name, SUM(price), COUNT(DISTINCT v.id) FROM v JOIN categories c ON c.id = category GROUP BY name ORDER BY 1", "a,3.51,2 | b,30.00,2")
    yield compare_result(root, "SELECT JSON_ARRAY(price) FROM v WHERE id = 3", "[10.00]" if is_control else "[10]")


run_reproduction(reproduce_bug)
