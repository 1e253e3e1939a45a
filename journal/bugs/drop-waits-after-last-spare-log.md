# On full disks, the seventh `DROP TABLE` does not return (open)

**Found by** a model that tried the limit which [an earlier fix](abandoned-drops-hold-connections.md) had projected.

**Symptom.** Another program takes every block that the stores free. Six drops return, and the next does not within 30 s. No data is lost.

**Cause,** by that entry: a drop waits until the stores have synced meta's position to Pebble's log. Each drop starts a new log in one of four spares, and no flush can complete to free one.

**No fix was attempted.** That entry weighs a file of its own for the position.

**Test.** `drop_waits_after_last_spare_log`, an expected failure.
