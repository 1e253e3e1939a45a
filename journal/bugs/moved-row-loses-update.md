# An update was lost after a change of the primary key

[Row origins](../row-origins.md) have replaced the first two fixes below.

- **Found by** the history recorder of an independent model tester: `update_is_lost_after_primary_key_change`. A regression of [latest reads](../latest-reads.md).
- **Symptom.** A transaction read a row, another one updated it and its primary key, and the first then overwrote that update.
- **Cause.** The snapshot's rows were identified by key, and the new key was never read.
- **Fix.** The commit fails if a written row has arrived at its key since the snapshot, and a row that was read has left its own. Other unique values at the same key count as another row. So does a value that has left a read row for a written one, if one commit has written both. It only adds conflicts, and reads at oracle timestamps.
- **What failed.** The first version skipped a write that changed nothing, such as 1 over another client's 1. `TestSerialOrder` found that.
  It also missed keys that other rows took over (`reused_primary_key_loses_update`), and failed a worker that had locked and reread a new job (`queue_worker_fails_after_plain_read`). An independent model tester found both.
  The history recorder saw a moved row twice in a plain read before the commit failed, so such a read now runs the check.
- **Test.** The script, `TestGateway/serial_order` and `TestSerialOrder`.
- **Cost.** One more read at the commit if a transaction writes other rows of a table than it has read. It can get 1213 if one client has deleted a row that it read, and another has inserted one that it writes.

## A move that leaves no trace

An independent model tester found that a row without another unique key was still not recognized if it had moved by two commits and its old key had a new row (`row_moved_in_two_commits_loses_update`).

**Cause.** The check looked for evidence of a move. There need be none: a key that one commit deletes and fills again has the versions of an ordinary update.

| Option | Outcome |
|---|---|
| Look for tombstones among the versions of both keys | Not built. It misses `REPLACE` and a swap. |
| Each writer that replaces a row also locks a derived key | Not built. `REPLACE` would lose the one-key commit, and the table's keyspace would hold keys that are no rows. |
| Fail whenever a read row and another, written one have both changed | Not built. A transaction that reads one hot row and increments another would starve. |
| **The same, if one condition matches both** | Chosen. |

**Rule** (`moved_row_search`). Once it has a snapshot, the transaction keeps the conditions of its writes and locking reads by table. The commit fails if one of them matches
the snapshot's version of a read row that has since changed, and the latest version of a written row that has changed too. The 64th condition matches every row.
My first version also counted a read row that the transaction had written itself, and failed `lost_locks/latest_reads`.

**Safety.** Let the client have read row x under key r, and write it under another key w, where it has changed. Then r and w both differ from the snapshot, whatever commits lie between.
The client has found w by a condition that it knows x to satisfy, so that condition matches the version that it has read, and the one that it writes. A lookup by a unique value is exempt, because that value has left r, which the first check notices.
A client that names w itself, or by values that x did not have, knows of the change from elsewhere; only the first check applies then. The rule only adds conflicts, and compares versions at two oracle timestamps, which the reader hold protects or the stores reject.

**Cost.** No further request. A worker gets 1213 if a plain read has shown it a waiting job that another worker then takes, and it claims a newer job without rereading the columns of that read. That was already so if jobs are deleted.

**Tests.** The script, `TestGateway/serial_order`, and the scenario `moved_rows`, which fails at its first seed without either safeguard. One case of `serial_order.sql` had required such a commit to succeed, and now writes by primary key.

## A plain read showed a moved row twice

The history recorder found it, 8 times in 90 s. The snapshot has the row under its old key, and the transaction has written it under the new one. MySQL shows both too.

**Cause.** The check above ran only if a plain read had preceded the write, and an upsert counted as such a read of the new key.

**Fix.** Before a plain read of a table with a unique index, the transaction looks up in its snapshot the unique values of those written rows that have changed since. It fails with 1213 if a row that it has not written has one.
Running the first check at every such read would have failed transactions beside any insert and deletion.

**Cost.** One request for the first plain read after a write of an existing row of that table, if the snapshot is older than the write. A lookup by primary key is exempt.
