"""JSON_VALUE ... RETURNING DECIMAL loses its further digits in INSERT ... SELECT, a view and a subquery, unlike in MySQL 8.4. --control stores no such digit."""
from connectors_support import compare_result
from reproduction import run_reproduction

VALUE = "JSON_VALUE(document, '$.price' RETURNING DECIMAL(6,2))"


def reproduce_bug(cluster, is_control):
    connection = cluster.start_with_database()
    price, product = ("1.490", "149.00") if is_control else ("1.495", "149.50")
    connection.run_sql("CREATE TABLE documents (document JSON)", f"""INSERT INTO documents VALUES ('{{"price": {price}}}')""", "CREATE TABLE prices (wide DECIMAL(9,3), whole INT)",
                       f"INSERT INTO prices SELECT {VALUE}, {VALUE} FROM documents", f"CREATE VIEW extracted AS SELECT {VALUE} AS price FROM documents")
    yield compare_result(connection, "SELECT wide, whole FROM prices", f"{price},1")
    for statement in [f"SELECT {VALUE} * 100 FROM documents", "SELECT price * 100 FROM extracted", f"SELECT (SELECT {VALUE} FROM documents) * 100"]:
        yield compare_result(connection, statement, product)


run_reproduction(reproduce_bug)
