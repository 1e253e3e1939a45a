# A damaged page header deadlocked a meta node

Found by the independent model tester of [meta's record checksums](running-meta-serves-damage.md), which had caused it: `damaged_page_deadlocks_meta`.

**Symptom.** The node applied no more writes, was listed as alive, and ignored SIGTERM.

**Cause.** bbolt panicked while the check of all records held the write lock. The check ran for a peer's request, so `net/http` recovered the panic, and the lock stayed held.

**Fix.** The check releases the lock, and reports the panic as a damaged record.

**Test.** `TestDamagedPageHeaderLeavesDatabaseUnlocked`.
