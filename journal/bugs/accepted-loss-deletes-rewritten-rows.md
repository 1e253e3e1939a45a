# An accepted loss deleted the rows of a rewritten table

Found by an independent model tester: `range_recover_empties_rewritten_table` and `old_disk_deletes_rewritten_table`.

**Symptom.** A store held every row of a table, but had missed its rewrite. After `range recover` the table was empty, and after `accept-old-disk` its statements hung. In both cases the store deleted its rows.

**Cause.** Its first heartbeat learned that the former keyspace was dropped. `range recover` also took a half-filled replica of the new keyspace for a survivor.

**Fix.**

| Rule | Argument |
|---|---|
| The tombstone of a rewritten keyspace names its table. A heartbeat learns of that drop only 6 s after the store first reported the keyspace, and only if the table then has a live quorum in every range, or is dropped. | A store that died before the report counts as dead by then. Withholding a drop only costs space. The delay is a margin: a quorum that dies just after the check takes the rows with it, as any double loss does. |
| `accept-old-disk` orphans such keyspaces of the disk before it admits it, and names the tables. | The directory may still list the new keyspace on that store, so the first rule would pass. It skips a rewrite that the disk's list of tables already has; the first version did not (`old_disk_orphans_retained_rewrite`). |
| `range recover` counts no unsealed replica of a table's rows as a survivor. | A keyspace is sealed before it is published, so such a replica may lack any ingest. A replica of an index still counts, since the index is verified afterwards. |

**Cost.** `range recover` also refuses a replica that lacks only the seal. 23a1ea9f ignores the tombstone's value, and its own tombstones have none, so a rewrite from before the upgrade is not covered.

**Not built.** No command reads the kept rows. Returning to the former definition would need that definition after the history is pruned, and a rebuild of each index.

**Tests.** The scripts, and `TestRewrittenKeyspaceStaysWhileItsTableHasNoQuorum`. The first script required exit status 0; it now accepts a refusal that names the table, and then requires that the survivor has kept its replicas, and all rows.
The simulation accepts no loss, so no scenario covers these rules.
