# Commands that hung, gave poor advice or used too much memory

**Found by** the independent model testers of the operator's tools and of clients.

| Reproduction | Symptom and cause | Fix | Test |
|---|---|---|---|
| `start_succeeds_under_old_meta` | `cluster start` exited with 0 while no SQL was served, since a ping needs no meta node. | It runs `SHOW DATABASES`. | `TestStartFailsIfRunningStoresRefuseMeta` |
| `replaced_meta_joins_wrong_zone` | Two meta nodes shared a zone, which followed from the node's number. | A node joins the zone with the fewest of its role. | `TestReplacementJoinsZoneOfRemovedNode` |
| `range_check_hangs_on_lost_range` | `range check` and `index verify` retried a lost range without end. | They give up its table or index after 50 s without a quorum, and exit with 1. | `TestRunningVerificationEndsDuringLongOutage` |
| `replaced_disk_advice_alternates` | Returning two previous disks at once took the quorum of newer ranges. | The status says to return one at a time. | `TestReplacedDisksReturnOneAtATime` |
| `import_exceeds_memory_bytes` | A 1 MB file into 32 indexes took 1,446 MiB, since memory was checked once per chunk. | It is checked after each row. | `TestRunsOfOneChunkStayWithinMemoryLimit` |

An import of rows of 15 MB has [its own entry](import-of-large-rows-exceeds-memory.md).
