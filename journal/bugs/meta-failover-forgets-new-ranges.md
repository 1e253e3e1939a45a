# A meta failover hid new ranges for a minute

Found by the independent model tester of schema changes: `meta_failover_forgets_new_ranges` and `meta_failover_at_build_start_blocks_writes`.

**Symptom.** The meta leader stopped within 200 ms of a `TRUNCATE` or the start of a build. The table took no write for 61 s, and `cluster status` advised dropping it.

**Cause.** New ranges entered only the leader's own directory, which the followers copy every 200 ms. Stores repeat their recent reports to the
next leader, but had sent none for an idle new range, so it returned only with the slow full report.

**Fix.** A store reports each range that it creates.

**Cost.** Three more reports per new range.

**Test.** `TestCreatedRangeIsReportedBeforeItsFirstRequest`.
