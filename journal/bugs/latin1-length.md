# A latin1 column counted UTF-8 bytes

**Found by** the independent model tester of SQL answers: `latin1_length_counts_utf8_bytes`.

**Symptom.** `'Köln'` did not fit a latin1 `VARCHAR(4)`: error 1406, also with `IGNORE`.

**Cause.** All text is UTF-8 in memory. `Column.AppendField` converted it again with the engine, which counts bytes for a character set of single bytes.

**Fix.** `AppendField` counts characters for those character sets.

**Tests.** `testdata/stored_expressions.sql` of `TestGateway`; `TestDump/round_trip`.

**Cost.** None.
