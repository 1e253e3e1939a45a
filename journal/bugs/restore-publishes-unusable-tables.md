# A restore published unusable tables, or discarded its work

Independent model testers found three cases.

- **The internal table of `CREATE TABLE ... SELECT`** was in a backup that overlapped the statement. A backup now omits tables with such a name. A restore of an older backup still creates it: its workers address tables by position, and an earlier worker would count differently.
- **A parent from before its referenced key** was restored with `--table` beside a live child, and neither was writable. The restore skipped the checks of foreign keys, which a whole backup needs. A single table is now checked like a new one, at its publication.
- **Disks that were nearly full for seconds** rolled a restore back after its load, because its index jobs ran the space check of a new build. They now repeat that check every 5 s, and show its message. The cost is that a restore into too small a cluster waits for its operator.

**Tests.** `backup_holds_unfinished_table_copy`, `restored_parent_blocks_child_writes`, `low_disk_space_rolls_restore_back`.
