# TEXT(n) counted bytes

**Found by** the independent model tester of applications. `TEXT(255)` became a `TINYTEXT`, so `INSERT IGNORE` kept 127 of 200 Cyrillic characters.

**Cause.** The engine chooses the type before it knows the character set of the table.

**Fix.** `resizeTextColumn` chooses the smallest type for n characters of the column's set. Existing columns keep their type.

**Test.** `TestGateway/text_lengths`.
