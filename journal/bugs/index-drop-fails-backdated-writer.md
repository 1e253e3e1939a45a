# `DROP INDEX` fails a transaction that must be backdated

- **Found by** an independent model tester: `index_drop_fails_backdated_writer`. A regression of [the fix of a write skew](dropped-index-hides-write-skew.md), which no release has. It breaks G8.
- **Symptom.** A transaction whose earlier read had changed got 1213 if its next write used a table that had lost an index meanwhile, even as the source of a copy or as a parent.
- **Cause.** Every table of a writing statement forbade backdating to before its `IndexDropTimestamp`.
- **Fix.** Only the tables whose rows the statement changes do. `Apply` tests that, because a cascade does not pass `requireLease`.
- **Safety.** Only a written key tests the markers of readers. A read is compared at the earlier timestamp unless its index was incomplete then, as for a locking read.
  The search for a parent's children lacked that exception, and now has it.
- **Failed attempt.** Without it, a transaction was backdated past the deletion of a child whose index had been replaced, as the tester had predicted.
- **State.** Open for a transaction that changes the table. Its version does not tell the dropped index's columns, so it can compute neither the markers to test nor whether it would have written an entry.
  A reader marks only its longest prefix, so no single marker shows that the index was read. Keeping the definition would change the stored format; that was not tried.
- **Tests.** `index_drop_fails_reading_writer`, `newer_index_hides_deleted_child` and `dropped_index_hides_cascaded_write`. The simulation does not run `sqltable`.
