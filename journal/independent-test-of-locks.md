# An independent test of the lock table and the new commit rules

A model that had written none of this code read each rule, and then tried to break it on real processes, as in [the earlier test](independent-test-of-new-rules.md).
All counts are measured, on 22 overloaded cores of an Intel Xeon virtual machine. Except for the replay test, the programs share no code with the product and are not in this repository.

## Finds

Each fix has a test that fails without it.

| Rule | Find | Found by | State |
|---|---|---|---|
| [Shared locks](lock-table.md) | A lost update. The commit compared only the first `FOR SHARE` of a row. After a lost lock, a second one returned 5 instead of 0, the row went back to 0, and a write computed from the 5 committed. | Reading | Fixed |
| | [Write skew](lock-table.md#safety-argument): a lost shared lock does not exclude a `FOR UPDATE` that leaves the row unchanged. Pausing the gateway reproduces it; 3983302 returns 1213. | One history | Fixed by the rule of 3983302 |
| Lock table | A commit with a shortened primary key panicked, for example an insert of 5,000 keys of 300 bytes. An existing test failed too. | Reading | Fixed |
| | An autocommit write waited for twice its lock timeout, because the planner discarded the first error. With `FOR SHARE` it retried for two minutes. | Timing 12 kinds of blocked statement | Fixed |
| | `KILL QUERY` does not end the wait of an autocommit write with `FOR SHARE`. Its first attempt waits inside the commit, until the lock timeout. | Interrupting 4 kinds | Fixed: a commit no longer waits for a row lock |
| [Table changes](table-changes.md) | A read-only snapshot got 1213 as soon as a rewrite had ended. | An error in the histories | Fixed |

Comparing every `FOR SHARE` costs two reads per statement at the commit: 1.1 s after 10,000 statements on one row.

## Histories under faults

About 110 clients ran beside churn and index builds, through kills, pauses, one-way and full partitions, packet loss and resets. All runs but the first and the fifth also drew clock jumps of up to an hour,
duplicated requests and the loss of unsynced writes, but those three [never reached the nodes](independent-test-of-foreign-keys-and-scans.md#limits).

| Promise | Check |
|---|---|
| G1, G7 | Reads through an index fit the same order as those of the table. Balances are conserved. `index verify` passes. |
| G2, G6 | Every acknowledged write is in the final rows exactly once, and all replicas agree. |
| G5 | No index is usable before its build or after its drop, and every job ends. |
| Isolation levels; linearizable autocommit statements | Commits and reads have an order that respects real time. |
| An error commits nothing; a closed connection, all or nothing | The final rows |
| Unique values, generated ids, named locks, table locks, revocations | One check each |
| A backup is one snapshot | Two restored tables count as one read during the backup. A third has conserved balances. |
| G3, G4, G8; named tests in `test/chaos` cover them | A violation of G3 would show as one of G1. Clients cannot observe G4, and G8 excludes faults. |

| Commit | Variant | Faults | Acknowledged writes checked | Violations |
|---|---|---|---|---|
| eb2c18a5 | | 70 | 27,907 | 0 |
| eb2c18a5 | 41 column changes, 13 backups; no unique indexes | 57 | 29,571 | 0 |
| ab3f0aaf | 15 backups; 2 s for leases and retention; no unique indexes | 122 | 32,200 | 0 |
| 24e728e8 | 28 column changes, 10 backups; zones; an old disk | 69 | 20,946 | 0 |
| 0bf54ea8 | 21 column changes, 7 backups; two stores and two gateways fail together | 10 | 8,874 | 0 |
| e14f152b | 32 column changes, 7 backups; no row locks; sharded keys; 2 s for leases and retention | 72 | 15,016 | 0 |
| 96a8b071 | 42 column changes, 14 backups; a store and a meta node lose their disks | 73 | 23,099 | 1, the write skew |
| 247d449e | The fix of that skew | 38 | 23,633 | 0 |
| d05abc07 | 40 column changes, 12 backups | 56 | 22,106 | 0 |
| cd5fe5c3 | 32 column changes, 7 backups | 35 | 12,468 | 0 |

The fifth run logged only 2 forced commits. One more backup failed there, as documented. The checker needed two corrections: it took overlapping holders of a shared lock for a violation,
and the new job state `succeeded` for an unfinished one. It still rejects all 19 planted violations.

The histories cannot show the lost update above, because their rows only grow and never regain a value.

## Checks without a find

| Rule | Check |
|---|---|
| [Commit approval](commit-approval.md) | The home of a hot row was stopped, stalled or given an error 30 times, at three steps of a commit. 99,008 increments, 41,237 of them forwarded, returned each value once. No client got an error. |
| [Scans pass committed locks](indexed-writes.md#scans-pass-committed-locks); [open batches](open-batches.md), since removed | 22,968 forward, reverse, index and counting scans right after 2,871 staged inserts, patches and deletions matched a model, at a new and at the previous snapshot. Damage during an open batch was only read. |
| Moved rows | No transfer of the histories matched a moved row twice or missed it. |
| Waits | 16 contended workloads committed about 33,000 transactions on one gateway and 22,000 on three, without an error. On one, a deadlock of 8 transactions had one victim within 10 ms. With `SKIP LOCKED`, 12 workers claimed each of 2,000 jobs once. |

## The replay on MySQL

With [its new model](latest-reads.md#the-replay-tests-model), `TestReplayOnMySQLUnderFaults -full` passed seeds 1 to 12. Of their 112,643 statements, 5,377 were in uncommitted transactions that overlapped a commit.
A seed does not fix the interleaving, so the 6 unexamined differences could not be repeated exactly. No difference of their kind remains.

| Disabled safeguard | Result |
|---|---|
| `row_locks`, on which no answer may depend | 2 seeds passed, with 2,330 such statements. |
| `statement_timestamp` | The first seed failed, as it should. |
| `index_overlay` | 3 runs passed, so this test does not cover it. The simulation does. |
