"""MySQL 8.4's dump prints two supported forms of a view in a syntax that is error 1064. --control uses the text that the user wrote."""
from connectors_support import compare_result
from reproduction import run_reproduction


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (id INT PRIMARY KEY, n INT, tags JSON, KEY kn (n))")
    character_set = "" if is_control else " character set utf8mb4"
    hints = "IGNORE INDEX (`kn`, PRIMARY)" if is_control else "IGNORE INDEX (`kn`) IGNORE INDEX (PRIMARY)"
    for statement in (
        f"CREATE VIEW `v1` AS select `x`.`tag` AS `tag` from (`t` join json_table(`t`.`tags`, '$[*]' columns (`tag` varchar(10){character_set} path '$')) `x`)",
        f"CREATE VIEW `v2` AS select `t`.`id` AS `id` from `t` {hints} where (`t`.`n` > 1)",
    ):
        yield compare_result(root, statement, "OK", accepts_error=False)


run_reproduction(reproduce_bug)
