# `DROP INDEX` fails a transaction that must be backdated

- **Found by** an independent model tester: `index_drop_fails_backdated_writer`. A regression of [the fix of a write skew](dropped-index-hides-write-skew.md), which no release has. It breaks G8.
- **Symptom.** A transaction whose earlier read had changed got 1213 if its next write used a table that had lost an index meanwhile, even as the source of a copy or as a parent.
- **Cause.** Every table of a writing statement forbade backdating to before its `IndexDropTimestamp`.
- **Fix.** Only the tables whose rows the statement changes do. `Apply` tests that, because a cascade does not pass `requireLease`.
- **Safety.** Only a written key tests the markers of readers. A read is compared at the earlier timestamp unless its index was incomplete then, as for a locking read.
  The search for a parent's children lacked that exception, and now has it.
- **Failed attempt.** Without it, a transaction was backdated past the deletion of a child whose index had been replaced, as the tester had predicted.
- **Second fix.** A transaction that changes the table could compute neither the markers to test nor whether it would have written an entry. Each drop now leaves the index's definition in meta,
  and its keyspace, until no reader hold is older. The writer marks the prefixes of the entries that it would have written ([argument](../serial-order.md#safety-argument)). A drop thus frees its space up to 6 s later.
- **Rejected.** The job could record the newest marker of the index instead, but a paused reader may mark after that scan, and an index in use would still fail unrelated writers.
- **Open.** A write or a locking read through the index that has replaced the dropped one cannot be repeated before that index was complete (`replaced_index_fails_backdated_reader`). A scan of the table instead could take hours.
- **Tests.** `index_drop_fails_reading_writer`, `newer_index_hides_deleted_child` and `dropped_index_hides_cascaded_write`. `index_drop_fails_backdated_writer` and the scenario `backdated_writers_of_dropped_indexes` cover the second fix.
