# `cluster status` advised dropping tables whose ranges were not reported yet

Seen by the independent model tester of fault histories, while the stores' heartbeats timed out.

**Symptom.** With all stores alive, the status said "no live store has a replica", and advised dropping healthy tables.

**Cause.** A store is alive once its request arrives, but reports all its ranges only after a response from the new leader, over up to 64 s.
A hole in the directory counted as a loss after 3 s. By reading, the garbage collector made the same mistake after a minute.

**Fix.** Reports are pending for 10 s after a heartbeat with an old store list or with a page that stays queued, or for 75 s if the directory is inherited.
Meanwhile the status advises waiting, and the garbage collector considers no key lost. This is a timeout: no store states that its report is complete.

**Cost.** After a real loss, the advice and the collection of garbage are delayed by that time from the last change of a store's state.
A store that keeps dying and returning thus postpones both until it is stable or removed. That is intended: no key counts as lost while any store is down.

**Test.** `TestDropIsAdvisedOnlyAfterStoresHaveReported`.
