# A truncated run passed the audit

- **Found by** an independent model tester (`truncated_run_copy_passes_audit`).
- **Symptom.** A store returned with a truncated run, and the intact copy that had replaced it was deleted. Another store's death then repeated up to 335,183 rows.
- **Cause.** The audit read only a file's first byte, and the newest copy counted as the surplus one.
- **Fix.** The audit reads the last byte, and deletes and replaces a short file. The copy of a store that returns is the surplus one, which also covers damage that keeps the size: its replacement passed the checksum when it was written.
- **Remains.** Damage of the same size on a store that was absent for under 10 s shows only when the run is read, from which the other copy recovers.
- **Tests.** The script, `TestTruncatedRunCopiesAreReplaced` and `TestStoreThatReturnsLosesItsRunCopies`.
