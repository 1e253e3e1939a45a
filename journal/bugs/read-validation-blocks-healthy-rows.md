# Read validation blocks rows of healthy ranges

**Found by** an independent model tester of the transaction fixes. It predates row reservations.

**Symptom.** A `SERIALIZABLE` `UPDATE` commits while a table that it only reads loses its quorum. Another write of one of its rows, which needs only
healthy ranges, waited 59 s, against 0.3 s under `REPEATABLE READ`. The quorum must be lost during validation, so a run can miss it.

**Cause** (by reading). `validateReads` waits `operationTimeout` for the range while the commit's locks are extended.

A prewrite that waited for one range kept its locks in the others in the same way.

**Fix.** A commit stops extending its locks once a range that it needs is in an outage. They expire after 3 s, as if its gateway had paused.
The blocked writes now take 4.3 s.

**Rejected.** Aborting the commit at once would also fail those whose rows nobody needs, and which succeed once the range returns.

**Cost.** Extension resumes only with the next page of prewrites. Until then a reader or writer of a locked key can roll the commit back,
which gives 1213 or an internal retry, even if the range has returned.

**Test.** `TestCommitInOutageBlocksNoHealthyRow`, and the script `read_validation_blocks_healthy_rows`.
