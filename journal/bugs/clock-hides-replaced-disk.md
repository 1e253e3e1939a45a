# A clock that was set back hid a replaced disk

Recorded by a model review in [review-of-log-and-recovery](../review-of-log-and-recovery.md); it has no reproduction on real processes.

**Cause.** After a restore of the whole cluster, the disk that a copy has replaced has the higher sequence. Meta recognized it by a
timestamp below that of the copy's registration. With a clock that was set back, the disk instead refused meta as old, and `accept-old-meta` admitted its diverged logs.

**Fix.** A disk lists the last 256 processes that have taken it over, and is superseded if it lacks the last one that meta has recorded.
If that process may have left the list, the disk's position decides, as for any old copy of meta.

**Test.** `TestDiskThatARestoreHasReplacedIsRetired`.
