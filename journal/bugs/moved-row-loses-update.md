# An update was lost after a change of the primary key

- **Found by** the history recorder of an independent model tester: `update_is_lost_after_primary_key_change`. A regression of [latest reads](../latest-reads.md).
- **Symptom.** A transaction read a row, another one updated it and its primary key, and the first then overwrote that update.
- **Cause.** The snapshot's rows were identified by key, and the new key was never read.
- **Fix.** The commit fails if a written row has arrived at its key since the snapshot, and a row that was read has left its own. Other unique values at the same key count as another row. So does a value that has left a read row for a written one, if one commit has written both. It only adds conflicts, and reads at oracle timestamps.
- **What failed.** The first version skipped a write that changed nothing, such as 1 over another client's 1. `TestSerialOrder` found that.
  It also missed keys that other rows took over (`reused_primary_key_loses_update`), and failed a worker that had locked and reread a new job (`queue_worker_fails_after_plain_read`). An independent model tester found both.
  The history recorder saw a moved row twice in a plain read before the commit failed, so such a read now runs the check.
- **Test.** The script, `TestGateway/serial_order` and `TestSerialOrder`. The simulation changes no primary key.
- **Cost.** One more read at the commit if a transaction writes other rows of a table than it has read. It can get 1213 if one client has deleted a row that it read, and another has inserted one that it writes.
- **Limit.** Without another unique key, a row is not recognized if its old key has a new row, and it has moved by two separate commits or kept no distinguishing value.
