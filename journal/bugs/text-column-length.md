# information_schema gave a quarter of a TEXT column's length

**Found by** an independent model tester of clients: `text_column_length_counts_characters`.

**Symptom.** `character_maximum_length` of a utf8mb4 `TEXT` was 16,383, where MySQL has 65,535.

**Cause.** The engine divides the limit, which counts bytes, by the length of the widest character.

**Fix.** The gateway replaces both lengths of such a column.

**Test.** `testdata/text_lengths.sql` of `TestGateway`.

**Cost.** None.
