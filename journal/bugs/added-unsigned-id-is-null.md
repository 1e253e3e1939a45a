# An added unsigned primary key was NULL in every row

Found by an independent model tester: `added_unsigned_id_is_null` and `added_id_ignores_auto_increment_option`.

**Symptom.** After `ADD id BIGINT UNSIGNED AUTO_INCREMENT PRIMARY KEY`, the old rows showed NULL and could not be updated. With a signed type, they were numbered from 1 despite `AUTO_INCREMENT = n`.

**Cause.** The new column takes its values from the hidden row id. Its bytes were equal, so the change counted as instant, although the column had a new field.

**Fix.** A column stays in place only if it also keeps its field index. `ColumnOrigin.row_id_offset` adds n - 1, from cluster version 7 on.
A row id beyond the type's range is error 1235, since an online change cannot number rows densely.

**Repair.** The row keys of a damaged table hold the ids, so `SplitTuple` and `Projection` take a missing primary key from the row key. That also covers past snapshots and restored backups,
and a rewrite stores the values. It applies only if an unsigned primary key follows a dropped field. A healthy table of that shape decodes its keys in a block scan that reads the column.

Two other repairs lost. The hidden field is still in the old tuples, but the descriptor does not say which dropped field it is. An automatic rewrite would need a scan to tell
damaged from healthy tables, and would give wrong answers until it ends.

**Tests.** The two scripts, `testdata/changed_keys.sql` and `damaged_definitions_of_format_6`.
