# A worker that was cut from the stores stalled builds and verifications

**Found by** reading; the first row is a lead of the independent model tester of checkpoints. Each was reproduced in virtual time, with a worker
that reaches meta but no store. Both builds were unfinished after an hour. The independent model tester of histories showed the second row
on real processes (`owner_cut_from_stores_blocks_builds`); that build now takes 72 s.

| Cause | Fix | Test |
|---|---|---|
| Each new owner restarted the stall timeout, so a change every 20 s prevented all revocations. | The holder revokes its own claim once it has exceeded the timeout and seen two changes of the owner. | `TestStalledClaimEndsDespiteFrequentOwnerChanges` |
| The owner itself samples and seals, and kept its term. | It probes one live store every 5 s, preferably a suspect one, and resigns after 30 s of failures if another worker exists. | `TestOwnerResignsIfItCannotReachLiveStores` |
| A verification's request to a worker had no timeout. | It goes to another worker after 15 s. The timeout doubles, and if all workers exceed it, all are kept. | `TestRequestsFinishDespiteBlockedOrSlowWorkers` |
| Four blocked verifications occupied all slots. | A slot is released after 10 s without a response, and acquired again at the next one. | `TestBlockedVerificationsLetOthersStart` |

**Rejected.** A wall-clock time in the claim would make revocations depend on the clocks of two machines. Cancelling a blocked verification
discards its results. Dropping every worker that times out leaves the rest of a large table to one process after any long outage.

**Cost.** While the owner changes that often, a slow claim is revoked even if no worker is faster; its timeout doubles. If a store is alive but
unreachable for all workers, the ownership rotates, at intervals that double per worker up to 10 minutes.
