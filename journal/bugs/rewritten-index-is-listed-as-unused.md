# A busy index was listed as unused after a rewrite

- **Found by.** An independent model tester, in a browser on 23a1ea9f.
- **Symptom.** After `ALTER TABLE ... FORCE`, an index with 50 reads was unused, and the page offered a runnable `DROP INDEX`. For the same reason, one that was read for its order became redundant.
- **Cause.** Read times and statistics name a keyspace, and a rewrite replaces it. Only the command knew the rule that a short period makes the drop a comment.
- **Fix.** A read of a keyspace that the table no longer has counts for the index of that name. The statistics end with a restart, so an index without a read time that may have been moved is listed only once it has existed for `--unused-for`. The advice has `is_tentative`, which the page and the command both use.
- **Not built.** Copying the read times in the switch. That adds up to 64 writes to its transaction, and misses reads that a gateway has yet to store.
- **Cost.** A descriptor does not say whether a switch moved an index, so after an instant column change a never-read index is also listed up to 35 days later. `rangefill.indexes.last_read_at` still starts again at a rewrite.
- **Test.** `TestDashboardMatchesClusterState/rewritten_index`, which fails on 46bd6704; `TestRemovals`; `TestRewrittenIndexKeepsItsReadsInOrder`.
