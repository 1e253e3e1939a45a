# A dump succeeded and did not restore

Independent model testers found four causes.

**A foreign key newer than the snapshot.** `SHOW CREATE TABLE` omitted newer indexes but printed every foreign key, so the file had orphans, or a reference to an omitted unique key.
It now compares the definition with that of the snapshot, from the catalog's history. It fails with 1412 if the table has gained a foreign key, or no longer has the key or the columns that one of the snapshot references.
It does so only in a transaction that has started `WITH CONSISTENT SNAPSHOT`; the first fix failed any transaction (`show_create_table_fails_in_transaction`).
A validated foreign key also raises the table's readable timestamp. That alone would miss one that is added without checks, and a parent whose column is renamed after its child has been dumped.

**`--skip-tz-utc`.** A restore was recognized by `@old_time_zone`, which that flag omits, so the values of generated columns were rejected. Two other variables of the header now serve too.
The first fix accepted `@old_sql_mode` alone. An independent model tester showed that seed scripts set that, and then stored invalid characters (`saved_sql_mode_disables_value_checks`).

**`--compatible=ansi`** (`dump_forms_do_not_restore`). That dump adds `ANSI` to its `sql_mode`, which was then not recognized as a dump's.

**A row that an added column takes over 16 MiB.** The column's value takes no space in older rows, but does in the restored table. The first fix only made the dump fail with 1118, and weakened the script to accept that.
Now a restore may write rows of 17 MiB, and such a row stays writable. `ALTER TABLE` fails if the values of a table's added columns would exceed the 1 MiB between the limits, so every row that a statement has written restores.
A check of the rows in the `ALTER TABLE` would make `ADD COLUMN` scan the table. A store of 23a1ea9f refuses such a row, so the restore fails without effect until the stores are upgraded.
The dump still fails with 1118 for a row that a restore has enlarged and that further added columns take over 17 MiB. That check encodes each large row again in a table with an added column; one dump of 300,000 rows with a JSON value took 1.9 s instead of 1.1 s. At first it also failed for an alias (`dump_query_checks_unrelated_columns`).

**Tests.** `TestDumpHasNoForeignKeyThatItsSnapshotLacks`, `TestDumpWithoutTimeZoneRestoresGeneratedColumn`, `TestDumpRestoresRowThatAddedColumnMakesTooLarge`, `dump_has_foreign_key_and_orphans`,
`dump_across_foreign_key_not_restorable`, `dump_without_utc_header_does_not_restore`, and `added_column_makes_dump_unrestorable` in its original form.
