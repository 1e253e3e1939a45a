# A dropped index rejected a long value

Found by an independent model tester: `dropped_index_rejects_long_value`. [The early reply of a drop](lock-wait-timeout-is-ignored.md) caused it.

**Symptom.** After `DROP INDEX` had returned beside an open writer, an insertion of 40,000 characters got error 1071 from that index.

**Cause.** The early reply is for indexes that can reject no row. It considered uniqueness and expressions, but not the limit of 32 KiB for an entry.

**Fix.** `IndexEncoder.MayRejectRow` also bounds the size of an entry, at 80 bytes per character of the index and the primary key. It counts a virtual column as an expression.
Skipping the entry instead would be wrong, since the open writer may still read the index.

**Cost.** The drop of an index over more than about 400 characters waits for that writer, like that of a unique one (`unique_drop_outlasts_lock_wait_timeout`, open).

**Tests.** The script, `TestIndexMayRejectRowIfEntryCanExceedLimit` and `TestNoCharacterExceedsItsEntryBound`.
