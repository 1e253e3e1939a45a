# Errors named tables and values that the account could not see

**Found by** an independent model tester: `errors_name_hidden_tables`.

**Symptom.** Errors 1451 and 1761 described a hidden child table and quoted its key. `LOCK TABLES` named the table of a view.

**Cause.** No error consulted the privileges.

**Fix.** At the end of a statement, one function replaces each error and warning of constraints, locks and conflicts that names a table which the transaction has used and the account may not see. `LOCK TABLES` reports such a table as error 1356.

**Test.** The script, and `testdata/hidden_tables.sql` of `TestGateway`.

**Cost.** None.
