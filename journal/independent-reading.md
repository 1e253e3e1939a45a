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
| A URL such as `s3://logs-*/orders.csv` passed the validation, and its listing panicked. An import's owner runs that listing. The error for any other invalid bucket name counted as transient. | The validation applies the S3 library's rule for bucket names. | `TestInvalidBucketNameIsRejected` |

### No defect found

| Subject | Result |
|---|---|
| Pooled plans: accounts, database, variables, views and table versions | By reading. A cached statement has no variable and no function but four aggregates, and its table reaches the session through the cache. |
| The operators of [block scans](block-scans.md) | 7,200 generated queries ran on real processes under each `block_scan_mode`: three tables of about 4,000 rows and 26 columns, with extreme values, zero dates, base and delta, and two time zones. 14% failed in all modes. Six results differed, each in which of several equal strings `MIN` or `MAX` returned. |
| The same against MySQL 8.4 | Of the 2,400 queries on data without such strings, 10 differed, equally on rows and on blocks: four in the last digits of a sum or mean of doubles, two by `-0`, three in the padding of the year 0, and one in the seventh fractional digit of a mean of quotients under `GROUP BY` of a constant. None was changed. |
| [Bulk calls that end on a suspicion](zone-loss.md), the [lock probes](lock-probes.md) and the three fixes of shares and foreign keys above | By reading their changes only |

### The cluster version

By reading the changes since 3983302. No mixed cluster was run for this.

| Data | Before finalization |
|---|---|
| Segment files | A writer adds no key filter by default, and all three that enable it consult the gate. Without one, the trailer is unchanged. |
| Runs | The format version and the sizes of manifest entries and seek points are unchanged. Coarse slices are gated. |
| Raft apply | Each new decision depends on a new field of the command, or on state that only such a field creates. |
| `keyspace_safe_points` | Empty, because only backups and retentions create protections. |
| `FAILURE_KIND_OUTDATED_DEFINITION` | It needs a table change or a foreign key. |
| The statements endpoint | A gateway without it becomes a warning in the report. |

### New libraries

minio-go 7.4.1 is the only new direct dependency outside tests. These are findings from its source.

| Assumption | Source |
|---|---|
| A listing is complete or fails. | It ends silently with its context, which the caller checks. A truncated page without a token is an error. |
| A read has the requested range and version. | The library also accepts status 200, but the caller compares the length and the ETag. It decompresses nothing. |
| No instance metadata service is asked. | True of both providers. A profile can also run its `credential_process`, or use SSO. |
| Status 403 is permanent. | The chain of providers discards their errors and continues anonymously. A brief failure of a `credential_process` can therefore fail a job. Not changed. |
| Requests end. | Up to 10 attempts, each with a minute for the response header. Only the context bounds a body. Proxy variables apply. |

### Edited fault tests

None is weaker. The test of record checksums in ee96e17e compares each pair's fields instead of their checksum, and the salvage test still counts the retired databases of two repairs.
`TestLockProbesCoverEntryOfRestartedLeader` has the order of the expected failure that it replaces, and three more.
The rolling upgrade drops error 1053 only from the list of its probes' errors, so every check of the history still runs.
