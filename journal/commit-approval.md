# The outcome of a forwarded write

## Problem

A write of a [hot row](hot-rows.md) runs on the row's home gateway, and only the home knew whether it had committed. When the home failed,
the sender closed its client's connection: up to 67 per [fault](failover.md), after 3.5 s if the home was frozen.

## Options

| Option | Verdict |
|---|---|
| Stop forwarding | The p99 of one row on 24 gateways was 349 to 1,607 ms, against about 20 ([measured earlier](hot-rows.md#one-queue-per-key-at-the-leader)). |
| Commit a receipt for each statement, with its result | It needs no round trip, but the range then applies a key per statement instead of one per group, and stores need a new kind of record. Not built. |
| A deadline in oracle time, after which the sender reads the row | The row does not show which statements it contains. Not built. |
| The home names its commit, and does not wait | That message can be lost while the commit arrives. This is the simulation without `commit_approval`, which fails at its first seed. |
| **The home waits until the sender has approved the named commit** | Chosen. The stores are unchanged. |

## Rule

1. Before any request that can commit, the home sends the sender the commit's primary key, its start timestamp, and the statement's result. It waits for the approval. A group needs that of every member whose writes it has.
2. The sender records the commit, and then approves it.
3. A sender that gives up on the home first stops approving. If it has approved nothing, the statement has no effect. Otherwise it sends a rollback of the last approved commit to the primary key.
   The answer is the final state: the sender returns the recorded result, or runs the statement itself.

## Safety argument

The statement takes effect at most once, and the client learns whether it did.

- Every commit that contains the statement was recorded by the sender, by 1 and 2. One goroutine approves and resolves, so no approval follows the resolution. An approval that is still in flight is for a recorded commit.
- Only the last recorded commit can succeed. The home retries only after an error other than an unknown outcome, which means that the attempt can never commit.
- The rollback is a Raft command of the primary key's range, and so is the commit. If the commit is first, the rollback returns its timestamp. Otherwise the rollback leaves a marker, which fails the commit however late that arrives. The home
  uses the same command after a timeout, and any reader does after a lock's expiry. Pauses, clocks and duplicates play no part.
- A commit that needs an approval is never staged. A staged one can be committed, and acknowledged to other members, while its primary key still has a lock that this rollback would remove. Without staging, it also keeps its start timestamp.
- A member that fails, or reads another key, leaves the group with its approval withdrawn. Its sender would otherwise take the others' commit for its own.
- A member without writes of its own approves too, because its result rests on its predecessors' writes. A statement that commits nothing is never proposed, and repeating it is harmless.
- If the range is unavailable for a minute, or has collected the commit's record, the rollback returns an error. The outcome is then unknown, as for a local commit.
- A home of 3983302 would ignore the request for approval, so the cluster version gates it. A sender that has not requested it waits for the home.

The scenario `forwarded_writes` runs both sides of the stream, and abandons half of the statements at a random time. It fails within 24 seeds without any one of
`commit_approval`, `group_approval`, `approval_withdrawal`, `approved_commit_rollback` and `unstaged_approval`.

## Liveness

Giving up is now safe at any time, so a sender does so once a probe is 250 ms overdue, or the home has completed nothing for the row in 2 s. One probe per peer serves this, the lock owners' suspicion and the home's wait for a sender.

The home now depends on its senders. If one is frozen, the group fails after the same 250 ms, that sender's statements end, and the others retry. A sender that is only slow delays each group that it joins.
An interrupted statement still approves, because otherwise every client's timeout would fail a whole group.

## Cost

`test/statements -rows 1 -kind update -connections 400` through four gateways, with an index. Three alternating runs of 4 s on ten cores of a shared 32-core virtual machine with a load average of about 100.

| | Before | 66cdf2af |
|---|---|---|
| Closed loop, statements/s | 7,258; 5,028; 5,231 | 5,915; 2,594; 4,567 |
| At 1,700/s: p50 (ms) | 4.3; 5.2; 5.6 | 6.8; 13; 18 |
| At 1,700/s: p99 (ms) | 19; 21; 54 | 48; 313; 297 |

In two further pairs, the gateways' CPU time was equal and there were 17% and 44% fewer commits. Each group now waits for its slowest sender, which is probably worst on such a busy host; an idle one was not measured.
An indexed hot row also gets no parallel commit. Resolving a staged commit as a reader does was not built. [Later changes](hot-row-throughput.md) recovered a part of the cost.
