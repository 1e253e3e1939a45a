# Deadlocks with table locks were invented or missed

- **Found by** the independent model tester of locks and accounts (`released_table_lock_causes_false_deadlock`,
  `deadlock_behind_first_read_lock_undetected`).
- **Symptom.** `GET_LOCK` failed with 3058 without a cycle. A cycle through the second of two `READ` holders went undetected.
- **Cause.** A released table lock stayed in the wait-for graph while its session had a named lock. A waiter had one edge.
- **Fix.** The release deletes the key. A waiter has an edge to every live holder, and the search follows all edges.
- **Tests.** `TestTableLockWaits/released_lock` and `/second_reader`.
