# Bugs found by fault tests

Every failure of `test/chaos`, with its cause. Seeds refer to the schedule at the commit named.

| Found by | Symptom | Cause | Fix |
|---|---|---|---|
| `TestChaos` seed 3 of the first six (power loss of a store under churn) | Two minutes after the restart, 15 replicas still answered no read. The SQL history was clean, because the other two voters served everything; only the per-replica comparison noticed. | A restarted replica does not vote until every other voter has reported its status. Replies from the leader reset the timer that repeats the request, so one lost request to the third voter was never repeated. | 9241b90, made independently while the seed ran: the requests have their own timer. |
| `TestChaos` seed 170 and `TestContinuousFaults` seed 30, among others, at be889c0 | A store exited at startup: `rpc not supported for learner`. | A meta node with an empty or old disk rejoins as a learner, and etcd's interceptor then rejects our own Meta RPCs on that port. Only the etcd store knew that error as transient. | 6f2354e: every call through `rpc.Failover` skips a learner. |
| The same run, the first on other machines | Nodes failed to start or restart: `address already in use`. | Local clusters assumed that ephemeral ports start at 32768. Those machines use 16384 to 32767, so outgoing connections took reserved ports. | 25a5a38: the range is read from the kernel. |
| `TestChaos` seed 82 at 25a5a38 (hung, then slow disk under churn) | The scan stopped for good at 99%. The range directory had a permanent hole. | Inferred from the source: only a replica that led at apply reported a split's child. If all applied the split as followers, the shrunk parent evicted the old entry, and the idle child elects a leader only on a request, which nobody could route. | 906ff7c: every replica reports the child, and the audit reports every replica again in turn. |
| `TestWorkersDestroyedBetweenPhases` at 906ff7c, in one of three runs | Stores served 103,244 rows for a crash-free scan of 100,000. The index was correct. | Inferred from the source: without a directory estimate, a scan sizes its next window from the short tail of the previous range. Each store in the window gets the whole row limit, and the surplus is discarded. | 35600fb. The test then passed 50 of 50 runs at 43c3b3d. |
| `TestChaos` seed 1348 at 43c3b3d (power loss of all stores during a move) | One range never elected a leader again. | Restarted voters required a learner's longer log of every candidate. See [promise-audit.md](promise-audit.md). | dea1374 |

## Seed runs

On 8-core VMs, three seeds at a time.

| Commit | `TestChaos` | `TestContinuousFaults` |
|---|---|---|
| be889c0 | 190 of 207 passed | 36 of 42 passed |
| 25a5a38 | 205 of 207 passed | 42 of 42 passed |
| 906ff7c | 208 of 208 passed (seeds 1 to 208) | 12 of 12 passed |

No run violated a safety check. At 25a5a38, `TestWritesResumeAfterNodeDeath` measured these longest
write outages, once each: store killed 0.18 s, store stopped 3.57 s, meta leader killed 1.45 s, meta
leader stopped 1.14 s.

## Bugs in the tests

| Found by | Cause | Fix |
|---|---|---|
| `TestChaos` seed 171 at 25a5a38: a stuck build | Control requests queued up while a worker was stopped, and were handled out of order, so a healed partition stayed in force. | Control requests carry a sequence number. |
| `TestRemovedSafeguardFailsNamedTest/garbage_collection_hold` | Without the hold, the named test failed on a replica mismatch rather than the expected index mismatch, because replicas collect independently. | Either mismatch is accepted. |
| `TestStoppedWorker/scan/with_successor` at 7624969: no successor was seen | The job's events show that the successor claimed the subtask after 27 s and finished it 1 s before the test first looked. Pacing now grants it one slot, which gets the whole row limit. | 1dff31b: the test sees the claim first, slows the successor, and still requires the claim when the stopped worker resumes. |
| `TestChaos` seed 2302 at 912c226: churn exited | All meta nodes were killed 130 ms after churn was launched, before it had connected. Every other check of the seed passed. | 071da7b: faults start after churn's first line. |
| A draft of `TestHotRowsUnderFaults`, in 5 of 75 seeds: an unexpected error | Its list of transient errors lacked `disk_full`, which a write gets while a full disk overlaps another store's fault. All other checks of those seeds passed. | The list and the limits in `docs/guarantees.md` name it. |
| `historycheck` with 48 clients for 12 minutes: inconclusive | Porcupine timed out on a row with 28,375 statements, up to 23 of them concurrent, and 64 writes of unknown outcome. Modelling those writes as counters did not help. | 1dff31b: a sweep that keeps all possible states checks the same saved history in 8 s. It agreed with Porcupine on 500,000 random histories. |

## Power loss on separate machines

Four 2-core VMs (3 meta nodes, 4 stores, 4 workers, 2 gateways), the default binary at be889c0, 5
million rows, churn at 5 operations/s, and `historycheck` on a fifth VM throughout.

1. All four VMs lost power at 1,065,637 scanned rows and again at 1,003,152 ingested rows. The job
   resumed from exactly those checkpoints and became public.
2. For a second index, all four lost power between 0.1 and 0.7 s after `CREATE INDEX` returned, and one
   was then destroyed. `index verify` did not answer within 25 s, because restarted replicas do not vote
   until the destroyed store is declared lost. After `cluster remove-node`, both indexes verified.
3. A unique index was built through a symmetric and two one-way partitions, packet loss with
   duplication and reordering, a disk capped at 30 operations/s and one more power loss.

The history (29,974 statements, 4,657 transactions, 1,108 unknown outcomes) had no violation, and the
table matched all three indexes on 1,005 replicas.

## What the tests taught us about testing

- **Check every replica.** Replication masks a broken replica from clients until the next fault.
- **An unexplained exit is a failure.** The suite restarts nodes as a service manager would, which
  would have hidden the learner bug. It therefore requires an injected cause in the log of every exit.
- **Long client timeouts hide unknown outcomes.** With an 8 s timeout and faults of at most 6 s, the
  first six seeds recorded no statement with an unknown outcome, and each fault stalled most clients.
  Two requests in three now time out after 1 s.
- **etcd's peer connections cannot be wrapped.** They are dialled inside etcd. A proxy would not know
  which member dialled it, so the fault build attaches a drop-all socket filter to them instead.

## Found by `make test`

`TestDeadNodeIsReplacedUnderANewName` failed once at 43c3b3d: the removal of a dead meta node was refused
because a live one "did not answer". The quorum check made one fail-fast call per member, which fails at
once while the connection is backing off from an earlier attempt. It now waits for the connection. The
cause is inferred from the source: 48 repetitions passed both before and after the change.
- **Remove the safeguard before trusting a test.** A first test of commits against follower scans passed
  without the safeguard, because ranges of at most 4,096 rows are scanned on their leader.
- **Random faults miss narrow windows.** Repeating a forwarded statement after a lost response survived
  three seeds of general faults, and failed the first seed with faults aimed at that step.
