"""With one flipped bit in etcd's applied index, a meta node neither rejoins its peers nor serves as their survivor. --control flips no bit."""
from harness import wait_until
from meta_files import find_consistent_index, flip_bits, get_database_path
from operator_support import recover_meta, retry_refused_recovery, select_survivor
from reproduction import META_NAMES, run_reproduction


def damage_applied_index(cluster, name, is_control):
    path = get_database_path(cluster, name)
    if not is_control:
        flip_bits(path, find_consistent_index(path) + 4, 1)


def reproduce_bug(cluster, is_control):
    cluster.start_with_database().run_sql("CREATE TABLE t (id INT PRIMARY KEY)", "INSERT INTO t VALUES (1)")
    name = select_survivor(cluster, is_paused=False)
    cluster.kill_nodes(name)
    damage_applied_index(cluster, name, is_control)
    is_ready = wait_until(lambda: cluster.try_restart_nodes(name), 60)
    yield "the node is ready after a restart, or after its exit and another", f"{is_ready=}", not is_ready
    name = select_survivor(cluster, is_paused=False)
    cluster.kill_nodes(*META_NAMES)
    damage_applied_index(cluster, name, is_control)
    recover_meta(cluster, name)
    rows = str(cluster.try_sql("SELECT id FROM d.t"))
    yield "the survivor serves the row 1", rows, rows != "1"


run_reproduction(retry_refused_recovery(reproduce_bug))
