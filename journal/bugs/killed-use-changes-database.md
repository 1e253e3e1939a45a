# A killed USE changed the database

Found by the independent model tester of named locks and session state: `killed_use_changes_database`. 3bddb47 has it too.

**Symptom.** A `KILL QUERY` that raced with `USE` failed it with 1317, yet the next `INSERT` went to the new database, after 20 of 20 such failures.

**Cause.** `runStatement` checks for a cancellation after the statement has run, and the undo log did not hold the default database.

**Fix.** The undo log restores it. There is no cost.

**Test.** `TestUseThatIsKilledAtItsEndKeepsDatabase`, and the script.
