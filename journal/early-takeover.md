# Taking over before a lease expires

## Problem

A dead or paused worker kept its claims for a lease of 10 s, which is twice the whole build. Safety never depended on that time: fencing
rejects whatever a former holder sends.

## Options

| Option | Verdict |
|---|---|
| A shorter lease | It also expires when etcd is slow, for all workers at once. |
| Revoke a claim that is much older than its peers | It cannot tell a large subtask from a dead worker, and a slow worker might never finish one. |
| Run a late subtask twice | Two live tokens for one span would replace each other's ingests. |
| **Heartbeats, and revoke the silent worker's lease** (7180fd9) | One step frees its claims, its registration and its ownership. |

- A heartbeat shows that the process runs, whatever its subtasks do. A worker whose heartbeats are late loses its lease once, and then
  publishes twice the limit, so it ends up keeping it.
- Silence is counted in the observer's own successful heartbeats. An outage of etcd therefore suspects no one.
- No one watches the heartbeats. The owner lists them and the others read only the owner's. The interval is 200 ms, or 10 ms per
  worker, so etcd gets at most 100 writes per second, and none without a job.

The first version revoked only once the observer held no claim. In a `chaos` run it then acted after 39 missed heartbeats, and the
paused worker's subtasks took a round of their own at the end. It now acts as soon as no subtask is pending.

## Result

`rangefill bench --rows 100000000 --scenario NAME --baseline-duration 4s` at f712263, measured twice each on an otherwise idle 32-core AMD
EPYC virtual machine:

| Scenario | Seconds | Latency guard |
|---|---|---|
| `live` | 11.5, 11.1 | Held once |
| `churn` | 10.8, 9.0 | Missed twice |
| `chaos` | 17.1, 9.4 | Missed twice |

The paused worker lost its lease after 5.0 and 4.1 s, when the pending subtasks ran out, and the build ended within a second of that. The
spread is probably the pacing controller's, and two runs do not show whether `chaos` stays within 3 s of `live`. Until the
revocation, the silent worker's share of a paced build is unused.
