"""A literal default or a generated column rounds a DOUBLE into YEAR or BIT, where MySQL 8.4 truncates it.

--control uses fractions below 0.5.
"""
from reproduction import run_reproduction

# Each case is a column type and the integer part of the DOUBLE.
CASES = [("YEAR", "2020"), ("BIT(8)", "2")]


def check_cases(connection, is_control):
    for case_index, (column_type, expected) in enumerate(CASES):
        literal = f"{expected}.{2 if is_control else 7}e0"
        for clause_index, clause in enumerate([f"DEFAULT {literal}", "AS (source) STORED", "AS (source) VIRTUAL"]):
            table = f"conversions_{case_index}_{clause_index}"
            connection.run_sql(f"CREATE TABLE {table} (source DOUBLE, target {column_type} {clause})", f"INSERT INTO {table} (source) VALUES ({literal})")
            actual = connection.run_sql(f"SELECT target + 0 FROM {table}")
            yield f"{expected} for `{column_type} {clause}` with source={literal}", actual, str(actual) != expected


if __name__ == "__main__":
    run_reproduction(lambda cluster, is_control: check_cases(cluster.start_with_database(), is_control))
