# Constraint names were duplicated, or ignored a rename

Found by an independent model tester: `rename_duplicates_constraint_name` and `check_names_ignore_table_name`.

**Symptom.** A rename gave two foreign keys of a database one name, so its dump did not restore. A generated `CHECK` name kept the old table's name after `RENAME TABLE` and `LIKE`.

**Cause.** Only the gateway checked names, and only for an added foreign key.

**Fix.** `addVersions` checks each newly taken name against the database's tables, conditional on one key that every such publication rewrites. Stored claims for each name would have needed a migration.
`setTableName` renames generated names, also in the target of a running change. A rename that gives two `CHECK` constraints one name is error 3822, as in MySQL. At first that failed the exchange of a table with its `LIKE` copy of an earlier release (`upgraded_tables_reject_rename_and_instant_change`), whose stored names cannot be told from declared ones. The second fix let every such constraint keep its name, which an independent model reader judged weaker. Now `Check.has_mysql_name` marks the constraints of this release, and only the others keep their names. Equal `CHECK` names in two tables stay allowed, because existing schemas and their dumps have them.

**Cost.** Concurrent statements that add foreign keys to one database repeat their last step.

**Tests.** The scripts, `testdata/changed_keys.sql` and `TestForeignKeyNameIsClaimedOnce`.
