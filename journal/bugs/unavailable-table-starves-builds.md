# A build on an unavailable table starved the others

**Found by** the independent model tester of builds. With one slot, a build on a healthy table of 20,000 rows was at 14% after 200 s, while another build's table had no quorum.

**Cause.** The blocked claim kept its slot for its stall timeout, which doubles. The healthy job then yielded after one checkpoint, since the other had no claim.

**Fix.** After 10 s with three backoffs and no checkpoint, a claim ends if another job waits for its slot. The blocked job then has the lowest priority on that worker for a minute.

**Rejected.** Yielding to any waiting job brings back the exchange without progress on slow links, so the other job must have progressed since it was last blocked.
Requiring that no message was transferred would miss an ingest that keeps uploading to the surviving replica.

**Cost.** Each yield discards at most one checkpoint, as a revocation does. While a table is unavailable, its build still takes a slot for 10 to 20 s per minute.
Of two blocked jobs, the one that recovers first can wait for the other's stall timeout.

**Test.** `TestBlockedBuildYieldsItsSlot`. The tester's script finishes in 23 s, and its control in 21 s.
