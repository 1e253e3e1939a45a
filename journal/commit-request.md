# A commit is an immutable request

## Problem

`txn.Transaction` had 135 methods in 28 files. One function ran three commit protocols and selected a fourth by returning zero. The committer read the transaction's isolation state,
and a stalled commit reset shared counters and entered the protocol again. No protocol could be read, or changed, by itself.

## Design

| Package | Holds |
|---|---|
| `buffer` | The writes and savepoints, without I/O |
| `locks` | Row locks, the queues of hot rows and the plan of a retry |
| `isolation` | The recorded reads and their validation |
| `commit` | One file for each protocol, and `chooseProtocol`, which is a pure function |
| `operation` | Timeouts, errors, and the only constructor of a transaction's id |

Only `txn` imports `locks`, `isolation` and `commit`, which `TestImportsPointOneWay` checks. A commit sees the reads through one callback, and returns its id, its timestamp and the keys whose row locks were released.
A stalled commit becomes a second request with a state of its own.

| Option | Outcome |
|---|---|
| One call that plans and commits | Rejected. A speculative transaction needs an id only for some protocols, so the commit would have to call back into it. |
| An interface through which the parts reach the transaction | Rejected. Each would again see all of its state. |
| **`PlanCommit`, then the end of the speculation, then `Commit`** | Chosen. It costs one more timeout context for each commit. |

Commit groups stay in `txn`, because a member inherits the buffer, the row locks and the speculation together.

## Checks

All scenarios and safeguards of the simulation passed unchanged. In 39 of 76 runs of 16 or more seeds, every counter was equal too, including the number of steps (measured).
The differences of the others were not traced. Two changes can cause them: the reader hold no longer advances during a commit, and a deadlock's victim is chosen by a slightly earlier timestamp.

Two tests were deleted with the code for cluster versions 5 and 6: `TestSafeguardsPreventOrphansWithoutPrefixMarkers` and `testShareBesideLaggingGate`.
