# Read validation blocks rows of healthy ranges

**Open.** **Found by** an independent model tester of the transaction fixes. It predates row reservations.

**Symptom.** A `SERIALIZABLE` `UPDATE` commits while a table that it only reads loses its quorum. Another write of one of its rows, which needs only
healthy ranges, waited 59 s, against 0.3 s under `REPEATABLE READ`. The quorum must be lost during validation, so a run can miss it.

**Cause** (by reading). `validateReads` waits `operationTimeout` for the range while the commit's locks are extended.

**Fix.** None has been attempted.

**Test.** The expected failure `read_validation_blocks_healthy_rows`.
