# A retired keyspace was deleted before its snapshots ended

Independent model testers found two cases.

**A rewrite ended the retention.** `AS OF` a time before a lossy `MODIFY` gave 1210 within seconds, because the old copy was kept only for open snapshots. It now stays until the safe point that the retention and the reader holds allow has passed the switch.
An import replaces keyspaces too, which ended the snapshots from before a `DELETE` had emptied its table. It now keeps them if they take any space.

**A `TRUNCATE` failed a starting backup.** A retirement takes its timestamp before its commit. A backup with a later snapshot could still list the old version, and the collector ignored a protection above that timestamp.
A job's protection now keeps the keyspaces that it covers, whatever the timestamps.

**Safety.** Both changes only delay a deletion. The collector lists the retirements before the protections, so a protection that it misses belongs to a job that lists the tables after those commits, and cannot name their keyspaces.
The table is offline or paused between the timestamp and the commit, so the old rows are a valid snapshot. A delay ends with the retention or with the job.

**Cost.** The old copy of a rewritten table takes space for `--gc-retention` longer, unless the table is dropped; an independent model tester found that the first fix kept it then too (`dropped_table_keeps_rewritten_copies`). A backup that is choosing its snapshot delays all deletions.

**Tests.** The scenario `backups_within_drops` fails without `late_retirement`; random delays in the scenario `backups` had not hit the window in minutes of seeds. Also `TestRetiredKeyspaceOutlivesSnapshotsThatNeedIt`, `import_ends_retention`, `rewrite_ends_retention`, `rewrite_ends_past_snapshots`, `rewrite_deletes_retained_versions`, `truncate_fails_starting_backup`.
