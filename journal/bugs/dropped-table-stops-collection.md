# One unavailable dropped table stopped all garbage collection

**Found by** the independent testers of the operator's tools and of admitted limits: `dropped_table_without_replicas_stays` and
`unavailable_index_stops_garbage_collection`.

**Symptom.** After the prescribed `DROP TABLE` of a table with a lost range, the cluster stayed unhealthy for good. The safe point
stopped, later drops freed nothing, and no node could be removed.

**Cause.** A dropped table's keyspaces are deleted after a sweep of all locks, and that sweep included the dropped table itself.

**Fix.** Only the locks of other tables need a dropped table's commit records, so its own sweep gets 5 s and may fail.

A live table's lock whose primary key is in such a range must still wait, because the range may return with an acknowledged commit.
The sweep skips it only once the operator has given up every store that may hold the key, all other stores serve, and that has held for a
minute. The lock counts as rolled back after the deletion.

An unavailable range of a live table holds the safe points of [the tables that its locks may need](unavailable-range-stops-collection.md).

**Tests.** `TestUnavailableDroppedTableDoesNotStopCollection` and `TestKeyIsLostOnlyAfterItsStoresAreGivenUp`. The skipped lock has no test on real processes.

**A drop during a sweep.** The independent model tester of the recovery commands then showed `late_drop_of_lost_table_stops_collection`: a sweep that began before the drop looked up the lost range without end, because a restart of meta had removed it from the directory, and so never reread the retired keyspaces. The lookup now has the one-minute timeout of a lock scan, so collection resumes within about a minute of the drop. `TestLostTableDroppedDuringSweepDoesNotStopCollection` (cluster/txn) shows it.
