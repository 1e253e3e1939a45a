# Every session of a deadlock of named locks could get error 3058

**Found by** the independent model tester of named locks. Two sessions requested each other's lock simultaneously, and both failed in 22 of 30 deadlocks.

**Cause.** Each session publishes its edge and then reads the wait-for graph, so several can see the cycle.

**Fix.** A waiter for a named lock ignores edges with a later revision than its own (`TestSimultaneousWaitsOfACycleFailOneSession`). Every write of an edge is followed by a read of the graph,
so the last writer of a cycle still finds it. A waiter for a table lock reports every cycle that it sees, so such a deadlock can still fail several sessions. The fix adds no request.

**A related lead, left as it is.** While all meta nodes are paused, a session's first `GET_LOCK(name, 15)` fails with 1205 after 5 s, which is the limit for granting its lease.
The lock stays free and a retry succeeds, so no promise is broken.
