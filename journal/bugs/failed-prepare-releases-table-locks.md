# A failed preparation of UNLOCK TABLES released the locks

Found by the independent model tester of named locks and session state: `failed_prepare_releases_table_locks`. No release has it.

**Symptom.** During a pause of meta, a killed `COM_STMT_PREPARE` of `UNLOCK TABLES` released the table locks, and one of `COMMIT` rolled back.

**Cause.** [An earlier fix](failed-commit-leaves-transaction-open.md) ends the transaction if the account check of these statements fails. A preparation passed its statement to that check too.

**Fix.** Only an execution does. There is no cost.

**Test.** `TestFailedPreparationKeepsTransactionAndTableLocks`, and the script.
