# Autocommit lookups never split a range

**Found by** the independent model tester of histories. One range served 15,000 lookups per second for 30 s, although 8,000 should split it.

**Cause.** The load tracker sampled `get` and `scan`, but not `get_current`, which an autocommit lookup by primary key sends.

**Fix.** It samples that too, at no cost.

**Test.** `TestLoadTrackerCountsAutocommitLookups`.
