# A write through a join starved after a plain read

- **Found by** an independent model tester: `join_write_starves_after_plain_read`. A regression of [the check for moves without a trace](moved-row-loses-update.md#a-move-that-leaves-no-trace); no release has it.
- **Symptom.** A transaction read one hot row, and incremented another that it found by a join, a subquery or a variable. It got 1213 in 30 of 30 attempts.
- **Cause.** The copy of a condition omits what is not constant, and then matched every row.
- **Fix.** A row matches only if it is also in the key spans that the statement has read, and has a key that its hash join has probed. Beyond 256 spans, all rows are in them.
  A read that neither writes its rows nor uses a column of the primary key has no spans. The spans count only for a written row whose key the snapshot has too.
- **Safety.** The first argument, that the spans include the snapshot's version of a moved row, [was wrong](referenced-moved-row-loses-update.md).
- **Test.** The script, and `TestGateway/serial_order` for moves that must still conflict. The simulation does not run this code.
- **Cost.** Up to 16 KiB of keys for each of a table's 64 conditions.

That left two more starvations, and [the searches were removed](moved-row-check-infers-moves.md).
