# An update was lost if one statement moved a row and used its key again

- **Found by** an independent model tester: `refilled_key_loses_update`.
- **Symptom.** One upsert or `REPLACE` moved a row that a transaction had read, and inserted another under its key. After a reinsertion, 64 moves or a new unique value, the transaction overwrote the moved row without 1213.
  Also, a unique index that was added after the last plain read identified no row.
- **Cause.** `findOrigins` took every insertion under an existing key for an update, so the read key had no replacement. The hasher of unique values kept the schema of the last plain read.
- **Fix.** A statement marks a row that it inserts under an existing key, if it has moved that key's row or passed one of its unique values to a key that was absent.
  Each version of the table that the transaction uses adds a hasher, so a dropped index still identifies rows. That can fail one attempt, and not its retry.
- **Safety.** A mark makes the key count as removed and its row as inserted, as two statements would. No mark or hash of the previous code is omitted.
- **Failed fix.** 180f694d marked both keys whenever a `REPLACE` passed a unique value, also between existing keys. A rotation of ranks then starved unrelated writes, and the commit [was undone](one-commit-reinsertion-loses-updates.md).
  Now a `REPLACE` marks keys only if it has a new one, from which it [follows the values](shifting-replace-loses-update.md).
- **Cost.** A `REPLACE` of both new and existing keys encodes the unique values of the replaced rows once more (not measured).
- **Test.** The script, `TestGateway/serial_order` for the hashers, and `TestRefilledKeys`. Of that test's 1,600 histories, dc2fe9bf loses an update in 104 (measured).
  The simulation does not run `sqltable`; its scenario for `replacement_mark` covers the use of the mark.
