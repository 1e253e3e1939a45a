"""With the match type 'm', ^ matches after a final LF, where MySQL's ICU does not. --control omits that LF."""
from connectors_support import compare_result
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    text = r"'a\nb'" if is_control else r"'a\nb\n'"
    yield compare_result(root, rf"SELECT REPLACE(REGEXP_REPLACE({text}, '^', '>', 1, 0, 'm'), '\n', '/')", ">a/>b" if is_control else ">a/>b/")
    yield compare_result(root, f"SELECT REGEXP_INSTR({text}, '^', 1, 3, 0, 'm')", "0")


run_reproduction(reproduce_bug)
