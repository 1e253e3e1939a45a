# Duplicate appends stalled meta after a pause

Found by the independent model tester of histories.

**Symptom.** Under load, the meta leader was paused for 20 s, and its successor 4 s after it resumed. The election took the usual time, but the new leader sometimes
committed nothing for 9 to 19 s.

**Cause.** A member that resumes answers thousands of queued heartbeats, one per round of linearizable reads. While Raft probes a follower, it answers each
response with all missing entries. An instrumented build counted 3,000 copies of 2,800 entries after one pause. The stream takes many seconds to drain, also
across a change of term, and new entries wait behind it. Heartbeats use another stream, so the leader stays.

The first suspect was a needless snapshot in the logs. It is a side effect: the follower answers each old append with an empty response, which Raft takes for a match at index 0.

**Fix.** A wrapper of etcd's transport repeats an append at most once per tick. A lost append can thus wait 100 ms longer.

**Results.** With that schedule on a shared 32-core machine, 2 of 20 elections stalled before the fix, for 12 and 20 s. After it, all 42 leaders served within 0.2 s of
their election. Three scripts with lighter loads did not show the stall.

**Test.** `TestHeartbeatResponseBurstDoesNotMultiplyAppends`, in which Raft sends 4,097 appends without the fix.
