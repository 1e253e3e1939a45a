# AS OF could not read a table of a dropped database

An independent model tester retained a table, dropped its database, and got error 1049.

**Cause.** The database was resolved in the current catalog before the table was resolved in the history.

**Fix.** A reference with `AS OF` to a missing database goes on to the history. Privileges are checked by name, as before.

**Tests.** `dropped_database_hides_retained_table`, and `TestBackup` with an account that lacks `SELECT`.
