# Dependency and safety review

A reading of the code, by someone who wrote none of it, for wrong answers, lost data and stuck states
that random fault tests are unlikely to reach.

## What was checked

| Dependency | Evidence | Result |
|---|---|---|
| etcd v3.7.4 | Its source | The `raft.status` expvar is computed on each read, so the timestamp oracle does not confirm leadership from a cached value. `ErrNoLeader` is not returned after a `Txn` is proposed, so a retry cannot apply it twice. Our gRPC options override the message limit in `v3rpc/grpc.go`. |
| go-mysql-server | Its source: `rowexec/{update,insert,dml_iters}.go`, `expression/{arithmetic,set}.go`, the aggregations, `greatest_least.go`, `types/json.go` | Defects 1 and 7 to 9. |
| Raft: asynchronous storage, ReadIndex, joint consensus | Our code against the known API contract; **its source was not read** | No defect. |
| Pebble: comparer, `LogData` sync, ingestion | The same | No defect. |
| gRPC message sizes; etcd watch compaction and leases | The same | No defect. |

The last three rows were later checked against the source, which found one defect:
[raft-pebble-grpc-review.md](raft-pebble-grpc-review.md).

Read without finding a defect: two-phase commit, the determinism of MVCC garbage collection and compaction
across replicas, schema leases, `DROP` and `TRUNCATE`, `kvclient`, the timestamp oracle, meta membership,
keyspace drop, `store/files`, the build owner, and range split, merge and snapshot.

## Defects fixed

| | Defect | Test |
|---|---|---|
| 1 | The engine skips a row that an `UPDATE` does not change, so the row did not conflict. Two autocommit updates of several rows could leave a mix of both. | `gateway/testdata/updates.sql` |
| 2 | An entry of a `UNIQUE` index under construction was not checked when only its spelling changed. It could move past the validation scan. | `TestIndexes/respelled_entry` |
| 3 | When a commit group failed, its last member did not get a conflict, although it had read the other members' uncommitted writes. | `TestTransactionsOnACluster/failed_group_reveals_nothing` |
| 4 | The catalog and the build queue retried a transaction that etcd rejects as invalid, such as an oversized one, for ever. | `TestOversizedDefinitionIsRefusedAtOnce` (not run before the fix) |
| 5 | A new range on a store that had ever restarted did not vote while another store was down. On three stores with one down, `CREATE TABLE`, `INSERT` and `SELECT` did not return in 20 s; they now take 0.16 s. | `TestNewRangeOnRestartedStoresNeedsOnlyQuorum`, `TestNewRangeAbstainsIfRequestedOfEarlierProcess` |
| 6 | A damaged segment with no file of the same name on a peer needed an operator. | `TestDamagedReplicasAreReplacedInPlace`, `TestDamagedLeaderDoesNotBlockSnapshots`, `TestUnreadableSegmentWithoutNamesakeIsReportedAsDamage` |
| 7 | Integer arithmetic wrapped: `200-250` returned 18446744073709551566. `UPDATE` stored 127 for a `TINYINT` of 300, and 255 for an unsigned one of -1. | `TestArithmeticIsExactOrOutOfRange`, `gateway/testdata/numbers.sql` |
| 8 | `SUM`, `GREATEST`, `LEAST` and JSON integers went through `float64`. `GREATEST` of a `DATETIME` and a string returned 0. `ABS` of a `TINYINT` of -128 returned -128. | `gateway/testdata/numbers.sql` |
| 9 | An upsert that changed only the case of a string reported no affected rows and skipped `ON UPDATE`. | `gateway/testdata/updates.sql` |
| 10 | A multi-table `UPDATE` removes duplicate rows by hash, and skipped one of `('a\0', 'b')` and `('a', '\0b')`. It now fails with error 1235; the engine's iterator cannot be replaced without losing its row counts. | `gateway/testdata/updates.sql` |
| 11 | After an ambiguous etcd commit, `TRUNCATE` reported an error if its version had been applied and superseded, and `CREATE DATABASE` reported success for a database that existed. A random token now identifies the creator. An outcome that cannot be proved closes the connection. | `catalog/ambiguous_test.go` |
| 12 | `ROUND` clamped a large `BIGINT UNSIGNED`, and the smallest `BIGINT` `DIV -1` wrapped. `GREATEST` and `LEAST` compared text as bytes. `AVG`, a windowed `SUM` and JSON text passed to a function went through `float64`. | `gateway/testdata/numbers.sql` |
| 13 | `GROUP_CONCAT` used only its first operand, omitted empty strings and applied `DISTINCT` to bytes. A recursive `UNION` and a tuple `IN (SELECT ...)` compared bytes. `PARTITION BY` and `IN (SELECT ...)` counted trailing spaces under `PAD SPACE`. | `gateway/testdata/concatenation.sql`, `collations.sql` |

Defect 8 changed the engine's own suite: the harness converts a decimal `SUM` to a float before it
compares, and two queries that expect the type `DOUBLE` are skipped. Defect 12 added the same conversion
for `AVG`, and a skip for a query that expects more than 4 fractional digits.

## Second reading: one-phase commit, forwarding and frames

The changes after f2cd0e5 were read in the same way. No reachable defect was found in one-phase commit,
speculative reads, spare timestamps, lazy secondary commits, commit groups and their known rows, the lock
probe of garbage collection, the framed transport, the timestamp batches or the plan cache. The cases
included leader changes, splits, merges, follower reads, resent requests and released schema leases. The
WAL has its own section in [raft-pebble-grpc-review.md](raft-pebble-grpc-review.md#the-raft-wal).

| | Defect | Test |
|---|---|---|
| 14 | The number and the lengths of a block's columns had no checksum. Two damaged bytes in a segment put another, intact column in the position of the keys, and a point read missed its row without an error. | `FuzzDamagedFile`, last seed |
| 15 | A forwarded statement ran with the default collation if its session had chosen `utf8mb4_0900_bin`, the engine's default. A statement of `PREPARE` was parsed again in a later `sql_mode`. | `TestForwardedStatementsKeepTheirSession` |
| 16 | An unknown collation id in a forwarded parameter crashed the home gateway. | `FuzzDecodeBindings` |
| 17 | A compaction discarded an empty segment at or above the safe point, whose timestamp verifies speculative reads, so replicas could decide a commit differently. SQL does not reach this, because tables are loaded only into new keyspaces. | `TestVerificationOfAReadIsIndependentOfFolds` |
| 18 | A data directory with the previous blocks, keys and log was opened without an error. `format_version` is now 2 and must match. | `TestDataDirectoryBelongsToOneNode` |

## Replacing a damaged replica

The replica is replaced in place by a snapshot (`store/replica/repair.go`). It keeps its log and its
vote, and discards nothing until the whole snapshot has arrived. A damaged leader transfers its
leadership first. `TestChurnWithFaults` now repairs random replicas. Rejected:

- Removing the replica and adding it again lowers redundancy in the meantime.
- Rebuilding the segment from a peer's base is invalid, because replicas collect garbage independently.

`TestCorruptRunsAreRecomputed` and `TestCorruptSegmentsWithoutCopiesAreReplaced` damage files under real
processes.

## Fuzzing

Each target ran for 20 s on a busy host, which is a smoke test only. `FuzzDamagedFile` found defect 14
after 42,675 executions, and then ran for 40 s.

| Package | Target | Executions |
|---|---|---|
| `keys` | `FuzzSplitTuple` | 74,390 |
| `block` | `FuzzDecodeColumn` | 136,630 |
| `segment` | `FuzzDamagedFile`, `FuzzOpen` | 758,507; 171,007 |
| `backfill/sortrun` | `FuzzDamagedRun` | 116,994 |
| `store/mvcc` | `FuzzDecodeRecord`, `FuzzPhysicalKey` | 91,301; 77,372 |
| `store/raftlog` | `FuzzDamagedJournal`, `FuzzDecodeEntries` | 98,644; 120,822 |
| `rowcodec` | `FuzzDecodeKey` | 94,246 |
| `rpc` | `FuzzDecodeFrames` | 130,123 |
| `kvclient` | `FuzzDecodeResponse` | 114,301 |
| `gateway/sqlparse` | `FuzzParameterize` | 218,615 |
| `gateway/sqlexec` | `FuzzDecodeBindings` | 31,398 |

## Changes to fault tests

- 9e1d800 is as strict as before. It changes no limit, timing or seed.
- 4cba9c6 accepts "replicas of a range differ" as a reason to fail without `garbage_collection_hold`.
  That is a real effect, because replicas collect independently, and the test must still fail. The
  check is now slightly less specific about the cause.
- The MVCC reference model treats an extended transaction without a primary lock as pending. It still
  requires one exact status, and fails if the engine ignores such an extension or never expires it. Its 100
  default runs missed an error at the expiry itself and a shortened expiry, which
  `TestExtensionWithoutALockOnlyPostponesTheRollback` now covers.

## Not fixed

Storage and membership:

- An empty disk under a known store name marks the old store as lost without a quorum check. An unmounted
  volume on two stores can therefore make ranges unavailable. The data is set aside, not deleted. A
  delayed registration that was never applied could likewise retire a store.
- Damage is found only when it is read; there is no background scrub. If all replicas are damaged at one
  key, the range blocks. Corruption inside Pebble stops the store.
- A voter that a snapshot creates on a restarted store still needs the status of all voters.

Transactions:

- A slow member of a commit group, such as one that calls `SLEEP`, delays all earlier members.
- A home gateway that fails or stops makes the outcome of its forwarded statements unknown, even of those
  that it had not started.

SQL results that differ from MySQL:

- Two text parameters from user variables compare as bytes in `EXECUTE ... USING`.
- The collation differences that [docs/sql.md](../docs/sql.md#types) lists.
- `JSON_CONTAINS` fails on an integer of 16 or more digits in its target, and rounds one in its candidate
  to compare it with a floating-point number.
