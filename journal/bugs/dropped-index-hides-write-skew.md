# `DROP INDEX` let two check-then-insert transactions both commit

- **Found by** an independent model tester: `dropped_index_hides_write_skew`. A regression of the [serial order](../serial-order.md), which no release has.
- **Symptom.** Two transactions each found no row in the table into which the other then inserted one. Both committed if the index that the first committer had read was dropped before the other's insert.
- **Cause.** The reader had marked a prefix only in the index. The backdated writer wrote no entry of it, and so never tested that marker.
- **Fix.** A transaction that writes a table is not backdated to before its `IndexDropTimestamp`, which now advances again when writers cease to add the index's entries.
- **Failed attempts.** The former `IndexDropTimestamp` is too early: the drop then still waits for readers of the index, as in the script's last case.
  The activation of the written version is too late: after any past drop, `CREATE INDEX` failed a transaction of `TestGateway/index_changes_in_transactions`.
- **Cost.** A transaction that is open across a drop, then writes that table, and whose earlier reads have changed, [gets 1213 once](index-drop-fails-backdated-writer.md). A backup or a dump whose snapshot lies within a drop treats it as a later one.
- **Test.** The script. The simulation does not run `sqltable`.
