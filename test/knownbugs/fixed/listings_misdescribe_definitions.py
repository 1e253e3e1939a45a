"""information_schema names the wrong parent key of a foreign key, and omits DEFAULT_GENERATED. --control omits the second unique key and ON UPDATE."""
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql(f"CREATE TABLE orders (region INT, id INT, depot INT, PRIMARY KEY (region, id){'' if is_control else ', UNIQUE KEY uk_depot (depot, id)'})",
                 "CREATE TABLE items (region INT, order_id INT, FOREIGN KEY (region, order_id) REFERENCES orders (region, id))",
                 f"CREATE TABLE events (changed_at TIMESTAMP DEFAULT (now()){'' if is_control else ' ON UPDATE CURRENT_TIMESTAMP'})")
    key_name = str(root.run_sql("SELECT unique_constraint_name FROM information_schema.referential_constraints WHERE constraint_schema = 'd'"))
    yield "unique_constraint_name=PRIMARY", f"unique_constraint_name={key_name}", key_name != "PRIMARY"
    extra = str(root.run_sql("SELECT extra FROM information_schema.columns WHERE table_schema = 'd' AND column_name = 'changed_at'"))
    yield "extra starts with DEFAULT_GENERATED", f"extra={extra}", not extra.startswith("DEFAULT_GENERATED")


run_reproduction(reproduce_bug)
