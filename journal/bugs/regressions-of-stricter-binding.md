# Two regressions of the fixes to parameters and row lists

An independent tester of SQL found both before a release.

## `upgraded_row_list_index_breaks_table`

After the upgrade, a table with an index or a `CHECK` on `(code, zone) IN ((7, 1), (8, 2))` failed with 1235, and so did every dump. A new rejection in the binder
also applied to stored text. Such rejections now skip stored definitions, which keep the meaning that their entries were written with. New definitions are
still checked. A new rejection of a value skips all definitions. `TestStoredExpressionsOutliveRejections` covers both kinds.

A review of all rejections since 3bddb47 found three more that blocked writes: a computed date read as a time, text that is not UTF-8, and a binary
string as the default of a `JSON` column (`TestStoredDefinitions/old_expressions_accept_their_values`).

If an index still does not bind, its table opens without it, so reads, `information_schema` and dumps work. That alone would not be a fix: the index
cannot be maintained, so changes of rows are error 1235 until `DROP INDEX` (`TestStoredDefinitions/invalid_index_blocks_only_writes`).

## `typed_parameters_regress`

A parameter kept its declared type everywhere. `INSERT ... SELECT ?` stored a `DATETIME` with `.000000` in a string column, `time_column = ?` and `COALESCE(?, time_column)`
rejected one, and UTF-8 in a `BLOB` was not text for `CONCAT`, `NULLIF`, `UPPER` or `JSON_VALID`. These are now converted. Other bytes stay binary, so a cached plan depends on
whether the value is UTF-8. `TestGateway/converted_parameter_types` shows it.

`TIME(c) = ?`, `IF`, `CASE` and `GREATEST` also rejected a `DATETIME` beside a `TIME`. A text column could not be compared with a `TIME` parameter, nor with a date
parameter if one row held `''`. They now answer as MySQL does (`TestGateway/compared_temporal_parameters`). There, unlike in 3bddb47, the text `04:05:06`
does not equal that `TIME` parameter, which is printed with six fractional digits.

A wrong guess: that every string function reads a `BLOB` as text. In MySQL, `LEFT`, `SUBSTRING`, `REVERSE` and `CHAR_LENGTH` count its bytes, also through `COALESCE`.
`CHAR_LENGTH(NULLIF(?, ''))` does so too, but counts characters here, where the stored value had priority.
With a `BLOB` that is not UTF-8, `UPPER`, `NULLIF(?, '')` and `GREATEST(n, ?)` still differ: MySQL loses the bytes, and they are kept here.
