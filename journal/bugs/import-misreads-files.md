# An import accepted files that it misread

An independent model tester found five, each with exit status 0.

| Input | Result | Cause | Now |
|---|---|---|---|
| CR line ends and one LF, with `--ignore-unknown-columns` | No row | CR counted as a line end only without any LF, so the file was one header. | A CR in the header, or in the only line, is an error. |
| UTF-16 without a byte order mark | NULs between the letters | The comparison of names ignores NULs. | A NUL in the header is an error. So is one in the first line, unless the table has a binary column or `--encoding` is given. |
| `y` and `n` in a `YEAR` | 2001 and 0000 | The test for a small integer also held for a type without a width. | An error |
| `--encoding windows-1252` and a `BLOB` | `e9` became `c3a9` | The whole file is decoded first. | A binary value outside ASCII is an error in a decoded file. |
| An export cut with `split`, whose header is not in table order | Exchanged columns in the later parts | Each file was read by itself. | A file without a header is an error beside such a header. The findings have new fields for it, since an earlier worker fails on more kinds of evidence. |

**Tests.** `TestMisreadableFilesAreRejected`, `TestFileWithoutHeaderIsAmbiguousBesideReorderedOne`, `import_accepts_misread_input`, `import_exchanges_columns_of_split_file`.

A generator of file variants later found that a file with CR line ends and an LF in a quoted field was rejected with "no header names the columns". The error now names the line ends (`TestLineFeedInFieldOfCarriageReturnFileIsNamed`).
