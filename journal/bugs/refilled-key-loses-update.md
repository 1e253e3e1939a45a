# An update was lost if one statement moved a row and used its key again

- **Found by** an independent model tester: `refilled_key_loses_update`.
- **Symptom.** One upsert or `REPLACE` moved a row that a transaction had read, and inserted another under its key. After a reinsertion, 64 moves or a new unique value, the transaction overwrote the moved row without 1213.
  Also, a unique index that was added after the last plain read identified no row, and a dropped one still did.
- **Cause.** `findOrigins` took every insertion under an existing key for an update, so the read key had no replacement. The hasher of unique values kept the schema of the last plain read.
- **Fix.** A statement marks each key whose row it moves, or deletes through a unique value ([rule](../row-origins.md#rule)). The hasher follows each version of the table that the transaction uses.
- **Cost.** A `REPLACE` or an upsert of several keys encodes the unique values of the rows that it deletes once more (not measured). Two rows whose unique values a `REPLACE` exchanges count as deleted and inserted.
- **Test.** The script, `TestMovedRows` and, for the hasher, `TestGateway/serial_order`. The simulation does not run `sqltable`.
