# An open transaction read a half-filled table under its former name

Found by an independent model tester: `open_transaction_reads_incomplete_table`.

**Symptom.** A transaction counted 1,500 rows, and after `accept-old-disk` had renamed the table to `incomplete_1`, 0.

**Cause.** A reading transaction keeps its version after the end of its lease, which [the rename's argument](old-disk-acceptance-waits-for-clients.md) had overlooked.

**Fix.** Once that lease is superseded, each further plain read of the table looks up its current name, and fails with error 1213 if it is `incomplete_ID`.

**Cost.** A read of meta in each such statement, so only in transactions that are older than a change of the table. They wait while meta is unavailable (`old_reader_waits_for_meta`, open).

**Limits, by reading.** The check precedes the read, so it misses a statement that is already waiting for the stores, and a table that has been renamed back. The runbook's stop of all nodes ends those.
A rejection by the stores would cover both. Their only such means is the safe point, whose advance without a sweep of locks can lose commits.

**Test.** The script. The simulation accepts no loss.

## Two finds in that fix

An independent model tester found both.

- **A similar name passed for the mark.** `RENAME` of table 2 to `incomplete_2026` failed an open reader on a healthy cluster, and `accept-old-disk` would have left a table of that name in place. The id must now end at an underscore or with the name (`rename_to_similar_name_fails_reader`).
- **Open.** The check reads only the table's current record, so a reader gets the partial rows again once that is dropped, truncated or renamed (`open_reader_of_dropped_incomplete_table`).
  Not tried: failing every superseded reader whose snapshot precedes the last accepted loss, which would also end the use of a name as a mark.
