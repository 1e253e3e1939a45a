# `ALTER TABLE` stored other values than MySQL

Found by an independent model tester: `float_to_double_keeps_unrounded_value`, `float_to_double_skips_rounding`, `instant_change_keeps_float_error`, `number_to_set_reads_bit_mask`, `double_to_string_drops_decimals`, `dropped_default_stores_null`, `altered_virtual_column_breaks_reads` and `alter_table_differs_from_mysql`.

**Symptom.** After `FLOAT(7,2)` became `DOUBLE(7,2)`, a unique key held 1.23 twice. A number became a bit mask in a `SET`, and a `DOUBLE(M,D)` lost its decimals in a string.
`DROP DEFAULT` left NULL as the default. A changed virtual column failed every read.

**Cause.** Equal bytes were taken for an admitted value, and the comparison of type pairs with MySQL lacked `(M,D)` and numeric members. No field recorded an absent default.

**Fix.** Those pairs are rewritten or converted through their text, and a changed virtual column is validated. `Column.lacks_default` is set from cluster version 7 on.
MySQL itself rounds `DOUBLE` to `DOUBLE(10,1)`, and pads a latin1 `CHAR` with zeros, only if it copies the table. Keeping the value would repeat the first bug, so a value that would change is error 1235 unless the statement certainly copies.
The first attempt rejected it under `ALGORITHM=COPY` too, which an existing test showed.
It also gave error 1364 for a nullable `ENUM`, which MySQL exempts; an independent model tester found that (`nullable_enum_without_default_rejects_insert`).

**Repair.** The descriptor does not show that a `DOUBLE(M,D)` was a `FLOAT`. `UPDATE t SET x = ROUND(x, D)` repairs it, and names a duplicate.

The same tester showed that the first fix rejected 1.14 for `DOUBLE(12,2)`, whose rounding changes the last bit, and scanned for a new `ENUM` member that a virtual column reads.

**Cost.** Another collation, precision or floating-point type for the input of a virtual column needs a scan.

**Tests.** The scripts, `testdata/changed_keys.sql`, `TestTableChanges/types` and `TestChangeMatrix`.
