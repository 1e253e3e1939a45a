# An update is lost if one statement moves a row and uses its key again

- **Found by** an independent model tester: `refilled_key_loses_update`.
- **Symptom.** One upsert or `REPLACE` moved a row that a transaction had read, and inserted another under its key. After a reinsertion, 64 moves or a new unique value, the transaction overwrote the moved row without 1213.
  Also, a unique index that was added after the last plain read identified no row, and a dropped one still did.
- **Cause.** `findOrigins` took every insertion under an existing key for an update, so the read key had no replacement. The hasher of unique values kept the schema of the last plain read.
- **Failed fix.** In 180f694d a statement marked each key whose row it moved, or deleted through a unique value, and the hasher followed the transaction's version of the table. The script passed.
  But a `REPLACE` that only reassigns unique values then starved unrelated writes, and the commit [was undone](one-commit-reinsertion-loses-updates.md). Its parts for upserts and for the hasher had no find, and were not tried alone.
- **State.** Open.
