# Bugs found by fault tests

Every failure of `test/chaos`, with its cause. Seeds refer to the schedule at the commit named.

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| `TestChaos` seed 3 of the first six (power loss of a store under churn) | Two minutes after the restart, 15 replicas still answered no read. The SQL history was clean, because the other two voters served everything; only the per-replica comparison noticed. | A restarted replica abstains until every other voter has reported its status. Replies from the leader reset the timer that repeats the request, so one lost request to the third voter was never repeated. | 9241b90, made independently while the seed ran: the requests have their own timer. |
| `TestChaos` seed 170 and `TestContinuousFaults` seed 30, among others, at be889c0 | A store exited at startup: `rpc not supported for learner`. | A meta node with an empty or old disk rejoins as a learner, and etcd's interceptor then rejects our own Meta RPCs on that port. Only the etcd store knew that error as transient. | 6f2354e: every call through `rpc.Failover` skips a learner. |
| The same run, the first on other machines | Nodes failed to start or restart: `address already in use`. | Local clusters assumed that ephemeral ports start at 32768. Those machines use 16384 to 32767, so outgoing connections took reserved ports. | 25a5a38: the range is read from the kernel. |

## What the tests taught us about testing

- **Check every replica.** Replication masks a broken replica from clients until the next fault.
- **An unexplained exit is a failure.** The suite restarts nodes as a service manager would, which
  would have hidden the learner bug. It therefore requires an injected cause in the log of every exit.
- **Long client timeouts hide unknown outcomes.** With an 8 s timeout and faults of at most 6 s, the
  first six seeds recorded no statement with an unknown outcome, and each fault stalled most clients.
  Two requests in three now time out after 1 s.
- **etcd's peer connections cannot be wrapped.** They are dialled inside etcd. A proxy would not know
  which member dialled it, so the fault build attaches a drop-all socket filter to them instead.
