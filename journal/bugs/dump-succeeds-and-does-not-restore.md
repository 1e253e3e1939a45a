# A dump succeeded and did not restore

Independent model testers found three causes.

**A foreign key newer than the snapshot.** `SHOW CREATE TABLE` omitted newer indexes but printed every foreign key, so the file had orphans, or a reference to an omitted unique key.
It now compares the definition with that of the snapshot, from the catalog's history. It fails with 1412 if the table has gained a foreign key, or no longer has the key or the columns that one of the snapshot references.
It does so only in a transaction that has started `WITH CONSISTENT SNAPSHOT`; the first fix failed any transaction (`show_create_table_fails_in_transaction`).
A validated foreign key also raises the table's readable timestamp. That alone would miss one that is added without checks, and a parent whose column is renamed after its child has been dumped.

**`--skip-tz-utc`.** A restore was recognized by `@old_time_zone`, which that flag omits, so the values of generated columns were rejected. Two other variables of the header now serve too.
The first fix accepted `@old_sql_mode` alone. An independent model tester showed that seed scripts set that, and then stored invalid characters (`saved_sql_mode_disables_value_checks`).

**A row that an added column takes over 16 MiB.** The column's value takes no space in older rows, but does in the restored table. The dump now fails with 1118, and `backup create` copies such a row.
The check encodes each large row again, and each with a JSON value, in a table with an added column; one dump of 300,000 such rows took 1.9 s instead of 1.1 s. At first it also failed for an alias (`dump_query_checks_unrelated_columns`).
A limit that tolerates defaults was rejected: the default may be dropped after the `ADD`, and repeated changes exceed any margin. A check in the `ALTER TABLE` would make every `ADD COLUMN` scan the table.

**Tests.** `TestDumpHasNoForeignKeyThatItsSnapshotLacks`, `TestDumpWithoutTimeZoneRestoresGeneratedColumn`, `TestDumpFailsForRowThatAddedColumnMakesTooLarge`, `dump_has_foreign_key_and_orphans`,
`dump_across_foreign_key_not_restorable`, `dump_without_utc_header_does_not_restore` and `added_column_makes_dump_unrestorable`. The last required a restore; it now requires that the dump fails with 1118, and restores once the row is shortened.
