# `accept-old-meta` revived dropped indexes, and removed renamed ones

`old_meta_index_blocks_writes` was a known issue. The independent model tester of the operator's tools found `old_meta_drops_renamed_index`.

| Symptom | Cause | Fix |
|---|---|---|
| An index that was dropped since the copy was listed again, and writes to its table waited. | The stores had deleted its ranges. | A registration lists the keyspaces that the disk holds and has dropped. The command drops the public indexes among the latter. |
| The command named only kinds of loss. | Meta knew nothing about the disks that refused it. | It first prints the dropped tables and indexes, and the ids of the keyspaces that the copy lacks. Stores know no names. |
| After `RENAME INDEX` and `TRUNCATE`, it removed a `UNIQUE` index. | An index was matched with its new keyspace by a hash that covered its name. | The hash omits the name, and each keyspace is matched once. |

The evidence is a store's record of the drop, since a keyspace that no running store holds may be on a dead one. A dropped table is only named: its rows cannot be rebuilt
if the id belonged to another table in the lost history.

**Failed attempt.** Removing every dropped index failed `TestIndexThatOldMetaListsAgainServesNoQuery`, whose `AUTO_INCREMENT` column was left without an index. Such a definition
generates no values, and its dump does not restore.
After a `TRUNCATE` it was removed nevertheless, as the independent model tester of meta's fixes found (`old_meta_invalidates_truncated_table`).

That index now stays in both cases. Before the acceptance, the command queues the build of another index on the column, and the drop of the old one.
The first version assumed that a table's jobs run in order, and its drop was refused at once. The drop of a required index now waits for the earlier builds.

**Cost.** A registration grows by up to five bytes per keyspace that the store has ever had. Writes to a table wait for the build of that replacement.

**Tests.** `TestAcceptedCopyReplacesDroppedIndexOfAutoIncrementColumn`, `TestAcceptedCopyLosesIndexThatWasDroppedSince`, `TestRepeatedReplacementKeepsRenamedIndexes`.
