"""30 nested views, each within the depth limits, end the gateway with a stack overflow, also after its restart. --control has 10 operators per common table."""
import time

from access_support import create_account, create_view_chain
from reproduction import run_reproduction

GATEWAY_NAME = "gateway-1"


def format_query(source_name, operator_count):
    """Returns a query of five chained common tables, each of which nests operator_count operators."""
    names = [source_name] + [f"c{index}" for index in range(5)]
    definitions = [f"{name} AS (SELECT {'~' * operator_count}(SELECT a FROM {previous}) AS a)" for previous, name in zip(names, names[1:], strict=False)]
    return f"WITH {', '.join(definitions)} SELECT a FROM {names[-1]}"


def reproduce_bug(cluster, is_control):
    root = cluster.start_with_database()
    root.run_sql("CREATE TABLE t (a INT PRIMARY KEY)", "CREATE DATABASE other", "CREATE TABLE other.t (a INT PRIMARY KEY)")
    tenant = create_account(cluster, root, "SELECT, CREATE VIEW, DROP ON d.*")
    create_view_chain(tenant, 30, lambda source_name: format_query(source_name, 10 if is_control else 19_000))
    for login, statement in [({"user": "tenant", "password": "p"}, "SELECT a FROM d.v0"),
                             ({}, "SELECT column_name FROM information_schema.columns WHERE table_schema = 'other' AND table_name = 't'")]:
        result = cluster.try_sql(statement, timeout_seconds=60, **login)
        time.sleep(1)  # The socket closes before the process has exited.
        has_exited = cluster.get_pid(GATEWAY_NAME) is None
        yield (f"the gateway survives `{statement}` of {login.get('user', 'root')}",
               f"{result}; the gateway {'has exited' if has_exited else 'is running'}", has_exited)
        if has_exited and not cluster.try_restart_nodes(GATEWAY_NAME):
            raise RuntimeError(f"{GATEWAY_NAME} did not restart")


run_reproduction(reproduce_bug)
