"""DROP INDEX of a unique key waits without a limit for a writer that began while it waited for an earlier one. --control commits that writer at once."""
from lock_timeout_support import drop_index_beside_writer
from reproduction import run_reproduction

run_reproduction(lambda cluster, is_control: drop_index_beside_writer(cluster, "UNIQUE KEY", is_control))
