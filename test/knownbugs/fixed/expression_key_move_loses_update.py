"""Under REPEATABLE READ, an update is lost if the value of a unique expression index has passed between two rows that both remain.

Another client adds 50 to a quantity of 100 and stores that item under the id of a deleted one. A new item takes the former id.
The transaction finds the item by its unique value, and adds 1 to what it has read. --control indexes a generated column instead.
"""
from reproduction import run_reproduction

SKU = "CAST(document->>'$.sku' AS CHAR(20)) COLLATE utf8mb4_bin"


def format_item(row_id, sku, quantity):
    return f"({row_id}, JSON_OBJECT('sku', '{sku}', 'quantity', {quantity}))"


def reproduce_bug(cluster, is_control):
    first = cluster.start_with_database()
    second = cluster.open_connection()
    key = f"sku VARCHAR(20) COLLATE utf8mb4_bin AS ({SKU}), UNIQUE KEY (sku)" if is_control else f"UNIQUE KEY (({SKU}))"
    first.run_sql(f"CREATE TABLE items (id INT PRIMARY KEY, document JSON, {key})")
    condition = "sku = 'a'" if is_control else f"{SKU} = 'a'"
    read = f"SELECT document->>'$.quantity' FROM items WHERE {condition}"
    moves = {
        "REPLACE": [f"REPLACE INTO items (id, document) VALUES {format_item(2, 'a', 150)}", f"INSERT INTO items (id, document) VALUES {format_item(1, 'c', 0)}"],
        "UPDATE": ["UPDATE items SET document = JSON_OBJECT('sku', 'c', 'quantity', 0) WHERE id = 1",
                   "UPDATE items SET document = JSON_OBJECT('sku', 'a', 'quantity', 150) WHERE id = 2"],
    }
    for name, statements in moves.items():
        first.run_sql("DELETE FROM items", f"INSERT INTO items (id, document) VALUES {format_item(1, 'a', 100)}, {format_item(2, 'b', 7)}", "BEGIN")
        quantity = int(first.run_sql(read).rows[0][0])
        second.run_sql(*statements)
        result = first.try_statement(f"UPDATE items SET document = JSON_SET(document, '$.quantity', {quantity + 1}) WHERE {condition}")
        if result.error_code is None:
            result = first.try_statement("COMMIT")
        stored = str(second.run_sql(read))
        yield f"{name}: error 1213 and quantity 150", f"{result} and quantity {stored}", stored != "150"


run_reproduction(reproduce_bug)
