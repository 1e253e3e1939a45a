# A dump omitted a default that INSERT applies

- **Found by** the independent model tester of SQL fixes (`dump_omits_working_default`).
- **Symptom.** `DATE DEFAULT (NOW())` of a format 2 table became a comment in a dump, so new rows had NULL after the restore.
- **Cause.** Format 2 stored it as `CURRENT_TIMESTAMP`, which without parentheses is valid only for a `DATETIME` or `TIMESTAMP` of the same precision.
- **Fix.** For any other column, `SHOW CREATE TABLE` adds the parentheses.
- **Test.** `TestStoredDefinitions/old_current_timestamp_restores`.
- **Cost.** None.
