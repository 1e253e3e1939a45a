# Commands accepted losses before they had checked or named them

**Found by** the independent model tester of replicas (`refused_recover_removes_store`), and in the leads of the tester of the operator's tools.

**Symptom.** `range recover --accept-loss-of DEAD,LIVE` failed, but had given up the first store for good. It also gave up stores before it knew whether any survivor had the data. `accept-old-disk` with a misspelled last name had made the current disks of the other stores count as old. No command said which tables lose writes, that transactions may remain in part, or that revoked privileges return. `range check`, the step after each recovery, failed if any table or index was dropped while it ran.

**Cause.** Each name was checked and acted on in turn, and the plan was made afterwards.

**Fix.** `range recover` checks the names, plans the recovery as if they were lost, prints the tables and indexes that lose writes, and sends all names in one request that meta checks again. A range without a survivor refuses the command, unless `--skip-unrecoverable` accepts that loss too. `accept-old-disk` checks all names first. It and `accept-old-meta` print what they give up. `range check` skips a keyspace that is dropped meanwhile.

**No fix exists** for the partial transactions themselves, or for revocations that only the lost history held: the lost data is their only record. The commands name both.

**Tests.** `TestRefusedRangeRecoveryChangesNothing` and `TestRefusedAcceptanceOfOldDisksChangesNothing` (cmd/rangefill), and `TestReplicaCheckSkipsDroppedKeyspace` (cluster/verify).
