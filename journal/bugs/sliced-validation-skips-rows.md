# `ADD FOREIGN KEY` skipped rows, and accepted an orphan

Found by an independent model tester: `foreign_key_validation_skips_rows`. The [fix of an endless validation](foreign-key-check-outlasts-retention.md) caused it, and no release has it.

**Symptom.** Without a fault, a constraint was published although a row had no parent.

**Cause.** That fix let a scan end within a chunk, and continue at the first unvisited key. A chunk's first block holds the delta's rows and is not ordered with the others,
so the segment's rows before that key were never visited. Its test had only bulk-loaded rows.

**Fix.** The validator merges a chunk's blocks into key order before it slices them, with the merger that backups use. Every row before the next key has then been visited.

**Tests.** The script, and `TestInterruptedScansVisitEachRowOnce`, which now has rows in both places and fails without the merge.
So does the scenario `sliced_validations` (`slice_order`), which interrupts the validator's scans beside writers, range changes and collection.
