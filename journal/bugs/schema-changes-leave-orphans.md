# `ALTER TABLE` and `DROP TABLE` left orphans

Found by an independent model tester: `alter_leaves_orphan_rows` and `drop_of_parent_and_child_leaves_orphans`.

**Symptom.** A table that references itself got another collation, under which a child had no parent. An older snapshot saw a new constraint beside an orphan. `DROP TABLE parent, child` dropped the parent while a rename saved the child.

**Cause.** Equal fields were taken for equal comparisons. A validation of foreign keys did not raise `ReadableTimestamp`. The drop exempted a child that it had not yet dropped.

**Fix.** The columns of a reference to the table itself keep their comparison (error 1832) unless `foreign_key_checks = 0`. Validating them again would need writers to check both collations during the job.
A switch that adds a foreign key excludes older snapshots.
Children are dropped before their parents, and a cycle in one transaction, so no exemption outlives a transaction. `DROP DATABASE` had the same gap and uses the same code.
All drops start before any waits for its writers. Dropping by id was no option: it would delete the table that an acknowledged rename has saved.

**Another instance.** `TestOperationPairs` found that a `CREATE TABLE` beside a rename of its parent referenced no table, because only the gateway required the parent.
The publication now does (`TestNewTableNeedsItsParent`). It also showed a `DROP TABLE` that failed after its first table, so up to about 128 tables now share one transaction.

**Cost.** A transaction that is more than 5 s older than the validation gets error 1213 on the child table, as after other validations.

**Tests.** The scripts, `testdata/changed_keys.sql`, `TestDropSparesParentOfRenamedChild` and `TestOperationPairs`.
