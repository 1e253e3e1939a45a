# `index verify` marked a correct index as mismatched

- **Found by** an independent model tester (`verification_disables_correct_index`).
- **Symptom.** After an instant `ADD COLUMN ... AFTER` between the submission and the plan, every entry was reported as stale, and inserts failed with 1712.
- **Cause.** The job combined the current table with the submitted index, whose parts name columns by position.
- **Fix.** `newComparison` takes the index from the table that it is given, by keyspace, so no caller can mix two versions.
- **Repair.** Another `index verify` removes a wrong mark.
- **Test.** The script.
