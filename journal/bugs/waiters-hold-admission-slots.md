# Lock waiters stalled an idle gateway, and load shedding sustained itself

- **Found by** the independent model testers of limits and transactions (`lock_waiters_fill_admission_queue`,
  `lock_waiters_stall_gateway`, `load_shedding_never_ends`).
- **Symptom.** Behind 1,000 waiters, `SELECT 1` and the holder's `RELEASE_LOCK` took 45 s. After 16 client timeouts,
  a gateway rejected two thirds of a load that it had served, without end.
- **Cause.** A waiter kept its slot until a credit freed it, and an idle gateway earns 20 credits a second. Each
  rejection extended the shedding, whose lower target latency caused the next rejection.
- **Fix.** A wait for a named lock or a table lock, and a `SLEEP` of 0.25 s or more, call `concurrency.BeginWait`,
  which frees the slot without a credit. Only a client's departure extends the shedding.
- **Not changed.** A statement that waits for an unavailable range still needs a credit: [overload](../overload.md)
  records the collapse that followed from freeing those slots unconditionally. [A later fix](unavailable-range-stalls-gateway.md) distinguishes an outage.
- **Tests.** `TestSessionsDoNotHarmEachOther/lock_waiters`, `TestRejectionsDoNotProlongShedding`.
- **Cost.** A waiter is not admitted again, so the waiters for one table lock start together. Under lasting overload,
  shedding stops every 10 s until clients time out again; the goodput of that was not measured.

**A remainder.** The script later failed on a busy host, with `SELECT 1` after 10.3 s. Each of 1,000 waiters for a named lock read the whole queue twice before its wait began.
All of `GET_LOCK`'s loop now counts as a wait (`TestQueueIsReadWithoutAdmissionSlot`). Side by side, twice, at a load average of about 100, the slowest statement took 4.1 and 5.8 s instead of 9.1 and 10.9 s.
The independent model tester of that change then had 5,300 waiters read at once, which delayed lease renewals until 17 holders of other locks were disconnected.
A gateway now reads one queue at most four times at once (`TestReadsOfOneQueueAreLimited`).

**Many waiters.** The reads remained quadratic in the number of waiters, so thousands of them overran their timeouts (`many_lock_waiters_overrun_timeout`).
A failed attempt let a waiter whose timeout had ended read only the owner. All then returned, but 739 waiters and 49 holders were disconnected, apparently since their simultaneous writes delayed the renewals.

**A second attempt shortened the overrun, and did not end it.** A gateway now reads one queue once at a time, and up to 256 sessions that were waiting when a read started
share its result, so each read stays linearizable (`TestManyWaitersReturnAtTheirTimeout`, `TestQueueReadObservesEarlierWrite`). The conditions of an acquisition are unchanged.
Its cost is that a call can wait for one running read before its own.

The table has the time until 5,300 waiters with a timeout of 12 s had returned, with `GOMAXPROCS=3` on 32 cores at a load average of 60 to 170.

| Variant | Seconds per run | Kept |
|---|---|---|
| Before | 43, 49, 59, over 105; the first waiter's result also came only then | |
| 256 sessions per read | 26, 27, 28, 31, 32, 37, 51, 60; the first waiter's result came after 13 to 20 where it was timed | Yes |
| 64 sessions per read | 43, 47 | No |
| 256, and a renewal every 5 s instead of 1 s | 24, 29 | No: a shorter outage of meta would disconnect holders |
| 256, and no admission slot during the grant of the lease | 31, 33 | No: no gain |

None of 51 holders was disconnected in any run. In the run of 60 s, six waiters were disconnected and six got 1205; a run of the script without the change also lost a waiter.
The busiest meta node used 37 to 40 s of CPU instead of about 80. The likely remainder is each waiter's own lease, with five writes to meta and one more per second.
One lease for all waiters of a gateway would remove most of those writes. It was not tried, since mutual exclusion depends on the leases.

**Names with equal hashes shared no read.** The independent model tester of named locks had 1,500 waiters with a timeout of 3 s alternate between two names of one of the limiter's 1,024 stripes.
They took 7.6 to 8.9 s instead of 3.9 s, since a stripe kept one result. The limiter now has an entry for each name that is being read (`TestKeysWithEqualHashesShareOnlyTheirOwnReads`),
so reads of different names are no longer limited to 1,024 at once. `TestOneReadServesALimitedNumberOfSessions` covers the limit of 256.

**The third attempt keeps most waiters out of meta.** A gateway queues 256 waiters of a lock there. The others wait in memory, without a lease, and at their timeout only share a read of the owner.
Each notes meta's revision at its arrival and later stores it in its key, so the order of arrival also holds across gateways. An earlier release orders such a waiter by its key's creation, which is later; no wait then forms a cycle, since each
waiter still awaits only a lower position. Exclusion depends on neither order, and the conditions of an acquisition are unchanged.

The 5,300 waiters with a timeout of 12 s had returned after 15 s, on four cores that also ran another cluster. `TestOverflowingWaitersTimeOutWithoutLease` and `TestOverflowingWaitersAcquireInArrivalOrder` cover it.

**Waiters that hold locks** still waited in meta, because the search for deadlocks needs their edges, and each search listed the locks of all sessions (`lock_holding_waiters_overrun_timeout`). Two changes followed.

- A search first follows up to 8 edges by single reads, and lists the graph only if they lead back to the session or go on. The edges of a deadlock do not change, so its last session still finds it; the list alone decides on error 3058.
- Such a waiter also waits in memory, and stores only its edge. That halves its writes, and its timeout wakes no successor.

The table has one run each, with a timeout of 5 s, on three cores that all nodes and the client shared.

| Sessions | Before | The single reads | Both changes |
|---|---|---|---|
| 1,500 | 11 s | 6 s | 6 s |
| 3,000 | Disconnected after 28 s | Disconnected after 12 s | 7 s |

`TestOverflowingLockHolderWaitsInMemoryAndInWaitForGraph` covers both. The first version reported a deadlock to a statement that released a lock and took it again; review found that.

**Open.** With the script's 5,300 sessions, those cores once disconnected a session at the 3,700th lock, before any had waited. The remaining cost is thus the renewal of one lease per session and second.
