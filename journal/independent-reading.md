# An independent reading of the new rules

Someone who wrote none of the code read each rule against its argument.

## Defects

Four defects gave a child row without a parent. Each was reproduced on real processes, with requests that the test delayed or staged. All lie where a new rule meets a rare path of the parallel commit, which neither argument mentioned.

| Order of events | Fix | Test |
|---|---|---|
| A child's staging stalls, and it repeats its commit under a new start timestamp. Its share then conflicts only from that timestamp on, and misses the parent's deletion in between. | A sharer stages no lock. | `testShareAfterStalledEntry` |
| A child has staged its row but not its entry. The parent's deletion misses it. A reader then forces the child's commit, because the index is unavailable. | The same | `testShareWithoutForcedCommit` |
| Such a child precedes the constraint. The validation reads only the index, and the commit is forced afterwards. | The job first resolves the child's locks. | `TestNewForeignKeyPrecludesForcedCommits` |
| Likewise for a parent's deletion, if the validation finds the parent in a unique index. | The validation also reads the parent's row. | The same |

A child's insert now takes three Raft rounds instead of two: its entries, its share and its row. Not built: stage the entries beside the share, and the row only after both have succeeded. That would need two rounds again,
and a commit could be forced only if it is complete.

Two more defects concern other rules.

- A gateway that had not yet learned of a finalization sent no [exclusive timestamp](shared-locks.md), and so lost one that its common timestamp had lowered. It now lowers its conflict timestamp (`testShareBesideLaggingGate`).
- The fix of the [lock probes](lock-probes.md) found two further ways for an entry to pass them.

The simulation had found none of these, and has no scenario for their fixes. Before the fixes, `new_foreign_keys*` passed for another 86 CPU minutes. After them, 4,000 new seeds passed, and so did `TestNoOrphanUnderFaults`.

## No defect found

| Rule | Checks besides the reading |
|---|---|
| Share markers in the store: apply, collection, splits and merges | |
| Foreign keys: rows and renames | Eight clients on two gateways ran upserts, `REPLACE`, `IGNORE`, key changes and savepoints on three tables with cascades, at three isolation levels. In one of two runs, stores and gateways were paused for 0.7 s. 5,937 snapshots across 55 renames had no orphan. With a third of the requests in explicit transactions, one rename starved for 90 s. |
| Foreign keys: imports and the switch timestamp | A deletion took its timestamp before an import or `ADD FOREIGN KEY`, in 16 combinations of key, transaction and order. Each time one of the two failed. |
| [Confirmed scans](scan-confirmations.md), unloaded followers, the job queue's feed | |
| [Key filters](key-filters.md), including their gate in every writer; coarse runs | |
| The snapshot and the hand-over of [block scans](block-scans.md). Their operators were not read. | |
| Views | Over 30 statements on privileges and shared names, also after another gateway had replaced the view |
| A restore's offline tables, and the paced deletion of files | |
| [Early approvals and the shared stream](hot-row-throughput.md); the low-water mark at an election; timestamps during a meta takeover; `CREATE INDEX` without a dead gateway | |

## Edited fault tests

No fault test changed between 0d2a47ba and 173c28e1 is weaker. The simulation's higher limit of entries per run applies only to a new workload. Its check of locked rows now uses the actual commit timestamp.
The removed expected failures have passing tests in their place.
The replay that replaces `getMinRevision` accepts fewer old revisions. Its only new view has a locked row from the cache beside the latest other rows, as [latest reads](latest-reads.md) allow.

## A second reading

Another reader, who had written neither the code nor the fixes above, read what the first had left.

### Defects

| Order of events | Fix | Test |
|---|---|---|
| A commit tests changed rows against a copy of each statement's conditions. That copy shared with the plan every comparison without a parameter, and the upper bound of a temporal `BETWEEN`. Since 8ef6ffe7 another session can run the plan meanwhile. Both then rewrote the comparison's cached constants, and an `UPDATE` missed up to 50 of 3,000 matching rows. | The copy shares no mutable node. | `TestCommitDoesNotEvaluateBorrowedPlan` |
