# Dumps did not restore, or ran injected SQL

**Found by** the independent model testers of clients and of SQL answers, and the model that reviewed the design: `index_comment_injects_sql_into_dump`,
`show_create_table_not_restorable`, `dump_does_not_load`, `dump_of_small_double_not_restorable`, `bit_column_described_as_text`, `dump_across_unique_index_not_restorable`.

| Symptom | Cause | Fix |
|---|---|---|
| An index comment, an `ENUM` member or a database name ended its quotes. NUL stopped the client, and CRLF became LF. `DEFAULT 0x` did not parse. | The engine's formatter printed stored text unescaped. | `sqltable.definitionPrinter` escapes every name and string, and prints expressions from their parsed trees. That also covers existing descriptors. |
| The generated name of a `CHECK` exceeded 64 characters. | It was not validated. | It is truncated. |
| A `DOUBLE` near 1e-15 stopped the restore. | Its 31 fractional digits are no `DECIMAL` literal. | `AdaptLiteral` reads it as a `DOUBLE` for such a column, so old dumps load too. |
| Drivers decoded `BIT` as text, and the value 45 stopped the restore. | The column had a text collation, and a rule for parameters applied to literals. | Every type without a character set has collation 63. A literal that fits is accepted. |
| A dump with `--default-character-set=binary` stopped at its first table. | A system variable and a `JSON` column rejected binary strings. | A saved setting stays text, and the column reads a constant of such a session as UTF-8. |
| Such a dump lost latin1 `ENUM` and `SET` values outside ASCII, which the round trip found. | Bytes were read as UTF-8. | They are decoded in the character set of the column. |
| A dump had duplicates and a newer unique index. | The definition was current and the rows were not. | In a transaction, `SHOW CREATE TABLE` omits the indexes that are newer than the snapshot. |

Before DDL publishes, it parses the `SHOW CREATE TABLE` text of the new table or index and requires the same descriptor. Identifiers have no escapes, so one with NUL,
CR or invalid UTF-8 is rejected. A stored clause that `CREATE TABLE` would reject is printed as a comment, with a warning: otherwise it would stop the restore of all later tables.

**Wrong guesses.** Accepting every `BIT` literal that starts with `-` made `TestMatrix` differ from MySQL under `IGNORE`, for a text that is too long. The first
printer wrote a small `DOUBLE` default with 31 digits, which inserts then rejected; seed 10 of the round trip found that. Leasing the snapshot's version for `SHOW CREATE TABLE`
was considered, but would abort a transaction that only describes a new table. The first version of the filter
omitted all indexes of such a table.

**Tests.** `TestDump` sends random names, definitions and values through `mariadb-dump` and `mariadb`, and compares definitions, exact values and the outcomes of further
inserts (`-dump-seed`, `-dump-seed-count`). `TestStoredDefinitions/old_descriptor_restores` uses the texts of 3bddb47.

**Cost.** `CREATE TABLE` is planned twice. An existing identifier with NUL or CRLF needs `mariadb --binary-mode` and another name at the restore.
