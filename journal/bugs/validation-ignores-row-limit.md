# The scans of ALTER TABLE ignored the row limit

- **Found by** two independent model testers (`table_scan_ignores_row_limit`, `validation_ignores_row_limit`).
- **Cause.** `commitNextRows` acquired no rows, and its kinds of subtask had no limiter.
- **Fix.** It reads one grant at a time until a checkpoint is due. The limit does not reduce the slots of those kinds, which verifications and surveys share.
- **Tests.** The scripts: 4,400 rows/s at a limit of 5,000.
