# Foreign key checks that outlasted the retention never ended

- **Found by** an independent model tester (`foreign_key_validation_never_ends`, `child_import_never_ends`).
- **Symptom.** Beside updates of the parent, `ADD FOREIGN KEY` repeated the same chunk, and an import its whole check, with `below_safe_point`.
- **Cause.** Nothing holds the timestamp of the lookups. A checkpoint could commit only after a chunk of up to 65,536 rows, and an import used one timestamp for all rows.
- **Fix.** `ForeignKeyValidator.ScanRows` visits 1,024 rows at a time, and reports each slice as activity. When a checkpoint is due or the timestamp is lost, it returns the first unchecked key, where a new timestamp continues.
- **Safety.** A child and its parent are still read at one timestamp. Writes enforce a validating constraint, and no parent can be removed while the imported table is offline, so a row that had a parent keeps it.
- **Rejected.** Holding the timestamp would keep the garbage of all tables for hours.
- **Tests.** The scripts and `TestInterruptedScansVisitEachRowOnce`. The first script took 37 s of its 48 s alone, and exceeded its limit, with 70% validated, while it shared four cores with other scripts.
  Updates double the time also for 23a1ea9f with a retention of 10 minutes (23 s and 48 s), so the limit of twice the idle time is close.
- **Still open.** An import's check has no checkpoint and no wait reason, so a new owner repeats it.

## One slice still outlasted the retention

- **Found by** that script, which failed once on a busy host. Beside four busy loops on three cores, a slice took 1 to 2 s, and 13 of 39 lost their snapshot and were repeated. A slower worker would never progress.
- **Fix.** Each scan starts with a slice of 32 rows, which is one round of lookups, and doubles it. Under the same load none was repeated, and 32,301 instead of 26,239 rows were checked in 50 s, in one run each.
- **Remains.** The script compares with one earlier run, so it also fails if the host becomes much busier between the two: workers yield the CPU by design.
- **Test.** The last case of `TestInterruptedScansVisitEachRowOnce`.
