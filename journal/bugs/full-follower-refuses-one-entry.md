# A full follower refused one missed entry

**Found by** the independent model tester of storage, as a regression of [the pacing of backlogs](peer-outage-exhausts-full-disk.md).
A store with 6 MiB free missed one `UPDATE`. After the leader's death, the table was unreadable with two live stores.

**Cause.** Below 8 MiB a store accepted no committed entry, however small.

**Fix.** Appends of up to 64 KiB may use that reserve, up to 512 KiB per process until the disk has 32 MiB free again. Deleting the ballast
would admit more, but deletions need it.

**Tests.** `TestSmallBacklogForQuorumUsesReserve`. `TestBacklogForQuorumWaitsForSpace` now begins with that allowance spent.
