# A plain read made a `READ COMMITTED` transaction fail

- **Found by** reading the code for [moved rows](moved-row-loses-update.md). 23a1ea9f has it too.
- **Symptom.** After any write, a transaction read a row, another client updated it, and the first then ran `SET v = v + 1` on it. `COMMIT` gave 1213, which that level promises only for a deadlock or a lost lock.
- **Cause.** The rows of a plain read were recorded at every level. Without an earlier write, each statement discards that record, which hid it.
- **Fix.** Only `REPEATABLE READ` records them. As in MySQL, a `READ COMMITTED` client that computes a write needs a locking read.
- **Test.** The last case of `TestGateway/serial_order`.

## Does that break "No isolation level loses an update"?

Under `READ COMMITTED`, `SELECT v`, another client's commit, and `UPDATE SET v = 101` overwrite that commit. I compared the exact words of 23a1ea9f's `docs/sql.md`, which are unchanged here, and decided that no promise is broken.

- The table under that sentence says when each level fails. For `READ COMMITTED` that is only a deadlock or a lost lock. "It writes a row that has changed since a plain read" is what the next row adds for `REPEATABLE READ`.
- The list of locked rows has none of a plain read. A transaction that may neither fail nor block the other client can only commit.
- The sentence therefore covers what a statement or a locking read has read. That holds at every level, also after a lost lock, and `TestSerialOrder` checks it.
- 23a1ea9f's 1213 after an earlier write contradicted its own table. It protected no program, since the same transaction without that write committed.

In the textbook sense that history is a lost update, so the sentence alone could mislead, and `docs/sql.md` now names the remedy.

| Option | Why not |
|---|---|
| Fail as `REPEATABLE READ` does | It breaks the table's row, and programs that chose the level to avoid 1213. Django uses it by default. |
| Fail only if a constant overwrites a column that was read and has changed | The server cannot tell a computed constant from an intended one. Every `save()` of an ORM sends all columns, and MySQL commits it. |
