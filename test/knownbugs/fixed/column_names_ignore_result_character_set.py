"""Under SET NAMES latin1, column names are sent as UTF-8 while values are sent as latin1. --control uses utf8mb4."""
from reproduction import run_reproduction
from sql_client import decode_text_row, read_length, read_string


def read_column_name(connection):
    """Reads a result of one column. Bytes that are not UTF-8 become escapes, as in values."""
    connection.read_packet()
    definition, offset = connection.read_packet(), 0
    for _ in range(4):
        length, offset = read_length(definition, offset)
        offset += length
    connection.read_packet()
    connection.read_rows([None], decode_text_row)
    return read_string(definition, offset)[0]


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE parcels (`gr\u00f6\u00dfe` INT)", f"SET NAMES {'utf8mb4' if is_control else 'latin1'}")
    expected_name = "gr\u00f6\u00dfe" if is_control else r"gr\xf6\xdfe"
    actual_name = root.send_command(b"\x03SELECT * FROM parcels", lambda: read_column_name(root))
    yield f"the name {expected_name}", f"the name {actual_name}", actual_name != expected_name


run_reproduction(reproduce_bug)
