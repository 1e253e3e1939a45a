# A plain read made a `READ COMMITTED` transaction fail

- **Found by** reading the code for [moved rows](moved-row-loses-update.md). 23a1ea9f has it too.
- **Symptom.** After any write, a transaction read a row, another client updated it, and the first then ran `SET v = v + 1` on it. `COMMIT` gave 1213, which that level promises only for a deadlock or a lost lock.
- **Cause.** The rows of a plain read were recorded at every level. Without an earlier write, each statement discards that record, which hid it.
- **Fix.** Only `REPEATABLE READ` records them. As in MySQL, a `READ COMMITTED` client that computes a write needs a locking read.
- **Test.** The last case of `TestGateway/serial_order`.
