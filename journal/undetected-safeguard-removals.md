# Removals of a safeguard that no test noticed

Each safeguard is still needed. In each case the test no longer reached its race.

| Safeguard | Cause | Change |
|---|---|---|
| `oracle_confirmation` | A node attaches the packet filters of its etcd sockets in the background, and the test paused the leader at once. The new term then arrived in an open socket, and the resumed leader raced the gateway's first request. | The test waits 40 ms between the partition and the pause. |
| `transaction_identity` | The wrongly cached rollback names the gateway's newest timestamp. `TestBatchesUnderFaults` makes that the batch's snapshot, but since [latest reads](latest-reads.md) a commit uses the timestamp of its last statement, which follows the failed insert. | `TestEarlyFailureRollsBackNoOtherCommit` fails the insert after the last statement, on real processes. It replaces the run of a unit test from the chaos suite. |
| `common_exclusive_timestamp` | The scenario let the child commit when the parent's deletion had its commit timestamp. With the [serial order](serial-order.md), the deletion has locked the parent by then, so the child's share failed. | The child commits just before the deletion's first prewrite. The orphan then appears with prefix markers too, so the exception for an unfinalized cluster is gone. |
| `validation_republication` | The orphan needs a child that commits after a deletion's search, and a deletion that commits after the validation, around one publication. Random stalls met that so rarely that a change of the schedules left no such seed among 2,000. | `new_foreign_keys_with_late_deletions` directs those steps. Its first seed shows the orphan, so `make test` now runs this removal too. |

**Measured for the first,** in 12 rounds that alternated, without the safeguard:

| | The resumed leader stepped down after | Rounds with a stale read |
|---|---|---|
| No wait | 4 to 36 ms | 2 of 6 |
| 40 ms | 1.5 to 1.8 s | 6 of 6 |

The second cause was found by reading; the new test fails in its first round without the safeguard.

**Wrong guesses.** The race of `transaction_identity` was thought too narrow for random faults; that workload cannot reach it at all. The serial order was thought to prevent the orphan.
It does not: a share leaves no prefix marker, so the deletion is backdated past the child.
Nor does it replace `validation_republication`: the search for the children of an unvalidated key is not recorded, and the child of the older version has no share.
