# An import skipped rows of blank values

An independent model tester imported `""`, `" "` and `"",""`, which Python's csv module writes for such rows. The command exited with 0 and lacked them, and later generated ids were shifted.

**Cause.** `isRow` skipped every record whose fields were all blank, because spreadsheets write those for unused rows.

**Fix.** A blank record that converts to a valid row is an error that names `--blank-rows keep` and `skip`. One that the table cannot store is still skipped.
The tester suggested that quotes decide. They cannot: a spreadsheet that quotes all cells writes `"",""` for an unused row, and PostgreSQL writes `,` for a row of NULLs.
A rule that stored some of them by default would also have made old and new workers number the rows differently. `keep` needs cluster version 7 for that reason.

`encoding/csv` drops an empty line, while the fast path returned it. With one column, that line is an empty string or a NULL, so both readers now return it.

**Cost.** A file with unused rows needs the flag if all its columns accept a blank value. So does a file of one text column with an empty line.

**Tests.** `TestBlankRowThatTableCanStoreNeedsFlag`, `import_drops_rows_of_blank_values`.
