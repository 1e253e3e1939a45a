"""The last store has a second disk when it and store-1 acknowledge a DROP USER. Meta is restored from before that. The stores that
were down start, and the last store starts on its first disk, which takes the vote of the second. They confirm the copy.

With --control, the last store stays down.
"""
# requires: slow

import os
import time

from harness import wait_until
from reproduction import META_NAMES, run_reproduction

STORE_COUNT = int(os.environ.get("STORE_COUNT", "4"))


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database("--stores", str(STORE_COUNT))
    root.run_sql("CREATE USER former IDENTIFIED BY 'secret'")
    *stopped_names, replaced_name = [f"store-{number}" for number in range(2, STORE_COUNT + 1)]
    store_directory = cluster.get_data_directory(replaced_name) / "store"
    cluster.kill_nodes(replaced_name)
    first_directory = store_directory.rename(store_directory.with_name("first"))
    cluster.try_restart_nodes(replaced_name)
    time.sleep(10)
    cluster.kill_nodes(*stopped_names)
    cluster.copy_meta_directories()
    if (result := cluster.try_sql("DROP USER former", 30)).error_code:
        raise RuntimeError(f"DROP USER failed: {result}")
    cluster.restore_meta_directories()
    store_directory.rename(store_directory.with_name("second"))
    first_directory.rename(store_directory)
    cluster.try_restart_nodes(*META_NAMES, *stopped_names, *([] if is_control else [replaced_name]), "gateway-1")
    is_login_accepted = wait_until(lambda: cluster.try_sql("SELECT 1", 5, user="former", password="secret").error_code is None, 15)
    yield "no login", f"is_login_accepted={is_login_accepted}", is_login_accepted


run_reproduction(reproduce_bug)
