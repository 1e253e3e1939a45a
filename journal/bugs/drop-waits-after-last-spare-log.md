# On full disks, the seventh `DROP TABLE` did not return

**Found by** a model that tried the limit which [an earlier fix](abandoned-drops-hold-connections.md) had projected.

**Symptom.** Another program takes every block that the stores free. Six drops return, and the next does not within 30 s. No data is lost.

**Cause.** A drop waits until the stores have synced meta's position to Pebble's log. Pebble flushed 2 s after each range deletion, and started a new log for that even while the previous flush waited for space. Each such log took one of four spares.

**Fix.** The store schedules that flush itself, and only while no other memtable waits for one. A second flush could not have started earlier, so no space is freed later than one further flush. Nothing that is durable changes.

| Rejected | Why |
|---|---|
| Postponing the drops | They also delete segments and pin no log afterwards, which may be the space that the flush needs. |
| Moving a closed log's reserve to a spare | Pebble stops all writes at 12 memtables. |

**Limit.** The current log's reserve of 1 MiB still ends, within hours on an idle store (projected). No finite reserve outlasts a program that takes every block.

**Tests.** `drop_waits_after_last_spare_log`, whose 16 drops return, and `TestRangeDeletionsStartNoLogWhileFlushWaits`. The simulation omits these flushes.
`idle_store_flushes_range_deletion` covers the call from the store's loop. Its first version dropped 12 MB and passed without that call, since a store excises so much.
