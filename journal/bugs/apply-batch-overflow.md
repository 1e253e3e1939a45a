# An apply batch exceeded Pebble's limit

Reproductions: `apply_batch_overflow_stops_all_stores`, `apply_batch_overflow_panics_at_every_start`.

**Found by** the independent tester of replication. Twelve concurrent commits, each of one row with a key of
32,000 bytes and 16,383 small rows, ended all three stores with `pebble: batch too large`, and again at every start.

**Cause.** An apply task was limited to 1,024 entries and 16 MiB of log, and wrote all effects to one batch. Every
lock repeats the primary key, so 100 KB of log became 65 MB. Rows that `limitPatchChain` materializes amplify
likewise. The entries were durable, so each start built the same batch.

**Fix.** A task ends after the entry that takes its batch to 4 MiB, and commits that entry's index with it. The core
puts the remaining entries and their proposals back. A run defers at most 4 MiB of locks in memory and writes the others
to the batch, so the batch's size shows every kind of amplification. No format changed: a log that stopped
3bddb47 is applied in several batches.

Several commits within one task were rejected: after damage in a later batch, the core would have applied the
earlier entries again.

**Cost.** A follower that catches up writes some locks that it previously kept only in memory. Not measured.

**Tests.** `TestApplyBatchIsLimitedByBytes`, `TestRunDefersLimitedLockBytes`.
