# `accept-old-meta` deleted rows and indexes, and showed a forgotten column

Found by an independent model tester.

| Script | Symptom | Cause |
|---|---|---|
| `old_meta_deletes_published_rows` | The rows of a restore and an import that had succeeded were deleted, although the command announced that they stay. | It cancelled the copy's jobs, whose rollbacks deleted their keyspaces. |
| `old_meta_loses_imported_table` | A table that was imported and then got a comment counted as dropped. | The stores knew its keyspace, but not whether the copy's columns fit it. |
| `old_meta_drops_unique_index` | A unique index was dropped. | Indexes were matched by a hash of column positions, which `ADD COLUMN ... FIRST` had changed. |
| `new_column_shows_forgotten_column` | A new column held the values of an undone one. | The copy preceded `finalize-upgrade`, so its tables were not marked. |

Reading found four more: a table whose `CREATE TABLE` the copy showed as unfinished was deleted; the command hung on a restore that had published only some of its tables;
such a restore would have published the backup's accounts again; and `AS OF` a time before a repeated `TRUNCATE` read the new keyspace.

**Fix.** The stores keep the later definitions, and no job of the copy runs another step ([design, argument and cost](../old-meta-reconciliation.md)).

**Limit.** A list that 23a1ea9f wrote has no definitions. An imported and altered table is then announced as orphaned, and a change of columns is still undone (`old_meta_undoes_released_column_change`).
No fix can keep that change. `ADD salary INT` and `ADD bonus BIGINT` leave the same bytes on such stores, so neither the name nor the type exists anywhere after meta's loss.
I first assumed that their list shows every switch, but it has only the tables with a replaced keyspace. The command names those; for the others, the verification of the rows names each one with a value in the 64 fields after the last column.
Then `cluster export-keyspace` prints its rows under a definition that the operator supplies (`old_meta_hides_undone_column_change`).
That command also reaches orphaned data (`orphaned_rows_are_unreachable`). Attaching a keyspace to a table was rejected: a wrong definition would then be served, and its indexes would need a build.

**Tests.** The scripts, `TestCopyOfMetaAtEveryJobStepLosesNoData`, `TestAcceptedOldMetaKeepsRewriteThatHasSwitchedSince`, and those of `catalog/replaced_test.go`.

**Gaps of the first fix.** A second independent model tester found these before any release. Each script is the test.

| Script | Symptom | Fix |
|---|---|---|
| `old_meta_deletes_finished_table_copy` | The gateways dropped the temporary table of a `CREATE TABLE ... SELECT` that had succeeded. | The acceptance ends the copy's claims, and names those tables. |
| `old_meta_misreads_retained_table`, `second_old_meta_undoes_column_change` | A table that had left the list, by a drop under a retention or by an earlier acceptance, came back with a narrow type. | A store keeps an entry while it keeps the keyspace. |
| `old_meta_leaves_foreign_key_without_index` | A foreign key lacked its index, so writes failed. | Parents are listed too, and a listed table gains its later indexes. |
| `TestIndexWhoseNameLaterIndexHasTakenKeepsItsKeyspace` | A renamed index whose name a new one had taken was announced as orphaned, but kept: only a second pass added it again. | One pass repeats itself after it displaces an index. |
| `old_meta_ends_retained_snapshots` | `AS OF` a time before an adopted change failed. | The copy's definition enters the history. |
