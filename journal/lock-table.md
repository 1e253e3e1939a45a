# Row locks that wait

## Problem

Three mechanisms shared the job of avoiding conflicts: row locks for at most 16 rows, which expired after 250 ms; reservations of rows; and reservations of whole ranges,
with an escalation after 1, 3, 6 and 12 losses. About 40% of TPC-C's new orders failed with 1213 in 3983302, job queues had no `SKIP LOCKED`,
and [two kinds of large insert starved](bugs/bulk-insert-starves-beside-plain-inserts.md).

## Options

None of the rejected ones was built.

| Question | Chosen | Rejected |
|---|---|---|
| Where locks live | In the leader's memory, in one table for each store, so a split keeps them | Replicated locks survive a failover, but cost a Raft round and a sync for each statement. |
| Autocommit writes | The first attempt takes no further lock. Its prewrite is rejected if a key is locked, and delays new locks until it has applied. | Locking first adds a round trip to every insert. A prewrite that waits could only fail afterwards, since its holder usually changes the row. |
| Deadlocks | The waiter's gateway follows the wait-for graph backwards, through the stores that each waiter names | Wound-wait needs no messages, but aborts transactions that MySQL commits. A central detector is one more leader to fail over, and is told of every wait. |
| Failed gateways | The stores' pings, and a lease that one message for each store renews | A time limit for each lock takes it from a live holder. |
| Shared locks | Each holder commits a lock record, in turn | Validating the row at the commit timestamp needs no turn, but leaves no trace. A `DELETE` that has read the parent earlier, and has no lock or has lost it, would commit after the child. A new record that coexists with others would break [the layout](lock-layout.md), in which a lock is its key's newest version. |
| Statements whose keys change in each attempt | Spans, open-ended on the side on which the keys have grown | Keeping the locks between attempts never covers the next new key. |

## Safety argument

**The table decides nothing about a commit.** It only delays a read or rejects a prewrite. Every key keeps its [conflict timestamp](latest-reads.md), so a lock that is lost,
granted twice by two leaders, expired by a jumping clock or released by a duplicated request costs at most a 1213. The unconfirmed read under a lock only decides whether to take a newer timestamp.
A statement that then combines its own rows with stored ones [checks them](independent-test-of-new-rules.md#a-row-seen-twice) (`passed_row_check`).

**A rejection proves nothing.** An earlier copy of the prewrite may have committed, or a later one may. `ROW_LOCKED` is therefore an error and not a conflict in the response, and the gateway rolls
the primary key back before it reports a failure.

**Shared locks** (`shared_row_check`). The holder has read the row at r. Before its first prewrite it takes a new start timestamp s, compares the row at r and s by confirmed reads,
and prewrites a lock record that conflicts with every version from s on. The row therefore has the value that was read from s until the commit. A writer that has read the row before that commit
conflicts with the record. All other keys keep the timestamps of their reads. No write was sent under the earlier start timestamp, so s still names one commit. The mode `COMMITTING` only keeps holders from failing each other.

**Foreign keys need nothing more** (`shared_row_record`). A child's insert shares its parent, and the parent's deletion scans the children at or after its own read. A child that commits before that read is in the scan,
and any later one has left a record that fails the deletion. The cost is that the children of one parent commit one at a time.

**Early expiry** now applies to commits of every size, and survives the extension of their locks. It equals a timeout, on which no guarantee depends.

**Liveness.** A transaction that has sent a prewrite waits for no row lock, so the two kinds of wait form no cycle together. Only a new wait closes a cycle, and the store answers it at once, so that its gateway searches (`deadlock_detection`).
It searches again every 500 ms. Edges are read at different times, so a wait that has just timed out can cause a needless victim.
Without the check of prewrites (`locked_row_rejection`), a holder fails without a fault.

The simulation's scenarios `lock_waits`, `lost_row_locks`, `foreign_keys` and `interactive_transactions` cover the five named safeguards: one fails without each.
`TestInterleavedTransactions` and the scripts in `lost_locks` relied on the expiry after 250 ms. They now run unchanged on stores that lose every lock at once.
