# Import changed or dropped values of database exports

Found by the independent model testers of clients and of admitted limits (`import_changes_exported_values`,
`import_guesses_silently`, `import_stores_encoding_artifacts`). Every case ended with exit status 0.

| Symptom | Cause | Fix |
|---|---|---|
| A final CR of an escaped field was lost | It was always taken for a line end | It is data unless most lines end with CRLF. Then a line with LF alone is an error. |
| `""` and `"NULL"` became NULL under `--null` | The reader did not report quotes | A quoted field is a value. If the text never occurs unquoted, the import fails and names `--null '"NULL"'`. |
| A quote in a tab-separated export absorbed rows | RFC 4180 was assumed | An error if every line of the record has a row's fields |
| `00000101` in `BIT(8)` became 101; `\x00ff` was stored as text | One reading was assumed | Errors |
| An empty `SET` became NULL | Only text columns could be empty | It is a value, or an error where it may be NULL |
| Malformed rows above the header were skipped | Only valid rows were protected | An error if the line resembles a row |
| A quoted CRLF became LF in a CRLF file | Deliberate | It is kept |
| CR CR LF left a CR in the last column | One CR was removed | All are removed from an unquoted field |
| A second header with a byte order mark, or in another order, became a row | Exact comparison | It is skipped, or an error where it may be a row |
| Invalid UTF-16 or Shift JIS became U+FFFD | The decoders of `x/text` never fail | U+FFFD in their output is an error |

Two proposals were not enough. Deciding the line end by the first line fails when the first row's value ends with CR.
Never reading a quoted field as NULL silently stores the text `NULL` for exporters that quote every field.

**Tests:** `TestExportedValuesAreKept`, `TestMalformedFilesLeaveNoArtifacts`, `TestQuotedCRLFIsData`.

**Cost:** more files need a flag. A UTF-16 file with a true U+FFFD must be converted to UTF-8 first.

**Unchanged:** a whole field in quotes loses them in a file with tabs, because spreadsheets write such files.
In a file with commas, `1.250` is 1.25.
