# An open transaction read a half-filled table under its former name

Found by an independent model tester: `open_transaction_reads_incomplete_table`.

**Symptom.** A transaction counted 1,500 rows, and after `accept-old-disk` had renamed the table to `incomplete_1`, 0.

**Cause.** A reading transaction keeps its version after the end of its lease, which [the rename's argument](old-disk-acceptance-waits-for-clients.md) had overlooked.

**First fix.** Once that lease is superseded, each further plain read of the table looks up its current name, and fails with error 1213 if it is `incomplete_ID`.

**Cost.** A read of meta in each such statement, so only in transactions that are older than a change of the table. They waited while meta was unavailable (`old_reader_waits_for_meta`).

**Test.** The script. The simulation accepts no loss.

## Two finds in that fix

An independent model tester found both.

- **A similar name passed for the mark.** `RENAME` of table 2 to `incomplete_2026` failed an open reader on a healthy cluster, and `accept-old-disk` would have left a table of that name in place. The id must now end at an underscore or with the name (`rename_to_similar_name_fails_reader`).
- **The mark ended with the name.** The check read only the table's current record, so a reader got the partial rows again once that was dropped, truncated or renamed (`open_reader_of_dropped_incomplete_table`).

## A mark on the keyspace

**Fix.** The rename also writes a key for the keyspace, which nothing deletes, under the prefix that every gateway watches. A version whose revision is below that key's fails before each statement and after each read.
The check makes no request, so no reader waits for meta. It also covers a transaction that has written, and a statement that was already waiting for the stores.

**Argument.** The key and the new name are one etcd transaction, so exactly the versions under the former name are older, whatever happens to the table later. A rename back gives a newer version, and a second acceptance a newer key.
The key precedes the end of the older leases, and so the admission of the disk. 23a1ea9f ignores it.

| Rejected | Why |
|---|---|
| Failing the readers whose snapshot precedes the last accepted loss | That timestamp is issued before the rename, so a transaction from between the two would pass. Gateways do not watch it, so the wait for meta would remain. |
| A rejection by the stores | Their only such means is the safe point, whose advance without a sweep of locks can lose commits. |

**Tests.** Both scripts, and `TestForcedRenameFailsOlderReadersWithoutRequest`.

**A replaced keyspace.** An independent model tester showed that only a table's current keyspace got the key, so a reader from before a second rewrite still got the partial rows (`reader_of_replaced_table_gets_partial_rows`).
The [rename of a former version](old-disk-serves-half-filled-past-table.md) now writes the key too, in the same etcd transaction. No current table has that keyspace, so no other reader fails.

**Open.** A gateway whose watch has not delivered the key still reads the partial rows (`isolated_gateway_reads_incomplete_table`, found while checking this fix). The first fix had that gap too, unless an earlier change had superseded the lease.
Such a gateway cannot tell a partition from an outage of meta, so asking meta after the lease's end would make every open reader wait during an outage. The runbook's stop of all nodes ends its transactions.
Examined by reading, and not built: a store listens only after its admission, so a gateway could ask meta only if it has opened a connection to a store since its last answer from meta.
That would have to cover every transport and relay, and a reader would still wait during an outage whenever it needs a new connection.

**Later.** [A bound on the age of the marks](../incomplete-marks.md) has closed that gap.
