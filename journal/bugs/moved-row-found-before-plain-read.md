# An update was lost if its moved row was found before the plain read

- **Found by** an independent model tester: `moved_row_found_before_plain_read_loses_update`. [The earlier fixes](moved-row-loses-update.md) were incomplete. MySQL loses that update too.
- **Symptom.** Another client changed a row and its primary key after the snapshot. The transaction wrote or locked the row under its new key, read the old version under the old key, and overwrote the change.
- **Cause.** Written keys and conditions were recorded only after the table's first plain read, and only for the first write of a key.
- **Fix.**
  - Conditions are recorded once the transaction has a snapshot.
  - A repeated write counts like a first one (`moved_row_repeated_write`), also if a plain read has shown the transaction's own version.
  - Reading the code showed a third order: a locking read exempts the new key, and a later plain read shows other columns under the old one. Such a read now ends the table's exemptions.
- **Safety.** A write can derive only from plain reads that precede it, so every write after one must be checked, whichever statement has found the row.
  A row that was written or locked before the snapshot has the same key in it. A write whose read timestamp is at or below the snapshot conflicts with every later version by itself. The changes only add conflicts.
- **Test.** The script, `TestGateway/serial_order`, and the scenario `rewritten_moved_rows`, which fails without the safeguard. The simulation does not run the code of the other two changes.
- **Cost.** A transaction that writes a row, reads the table and writes that row again makes one more read, and can get the same needless 1213 as one that reads first. A condition is copied for each write and locking read after the snapshot, except a lookup by a unique key.
