# Unrepairable files stalled the scrub

**Found by** the independent model tester of storage, as a regression of [the rebuild of segments](damaged-replicas-cannot-repair-each-other.md).
Beside 19 files that were damaged on all replicas, up to 31 of 60 repairable files were still damaged after 120 s.

**Cause.** A pass tried to rebuild every damaged file after each file that it verified.

**Fix.** It pauses those attempts for 5 s. All 60 files were then repaired in 16 s.

**Test.** `TestScrubDoesNotRetryLostFileAfterEveryFile`.

**Cost.** The attempts for the 19 files still took 0.8 cores on the otherwise idle store, until [a later fix](unrepairable-file-is-reread.md).
