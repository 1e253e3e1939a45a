# `FOUND_ROWS()` and two listings were wrong

**Found by** independent model testers: `found_rows_obeys_select_limit`, `system_tables_show_foreign_auto_increment` and `referential_constraints_needs_parent_privilege`.

**Symptom.** `SQL_CALC_FOUND_ROWS` stopped at `sql_select_limit`. System tables showed another table's `AUTO_INCREMENT`. One hidden parent table failed every query of `referential_constraints`.

**Cause.** The default limit was a separate operator. The engine keeps the previous row's values, also its row count and sizes, and opens each parent with the account's privileges.

**Fix.** Such a query takes the default as its own `LIMIT`. The listing resets those values, and reads the parent's key name without a check.

**Test.** The scripts, and `testdata/hidden_tables.sql` of `TestGateway`.

**Cost.** None.
