# A replica that restarts from an old disk

## Problem

Meta retires a disk whose sequence number is behind the last reported one. A copy taken since that
report looks like an ordinary crash, but may lack a vote or an acknowledged entry.

## Options

The starting design let a restarted replica take part once it had either caught up from a leader or
learned the term and log position of every other voter. The first alternative is unsafe:

1. Leader A is paused. B and C elect C and acknowledge a write.
2. C goes down. B restarts from a copy taken before the election.
3. A resumes, still in its old term. B catches up from it, and A and B are a quorum without the write.

B cannot tell this from the harmless case in which C died and A never lost leadership.
`TestOldDiskDoesNotFollowDeposedLeader` runs this history. So a restarted replica ignores all Raft
messages until every other voter that is not lost has answered. Answers need no leader and no loaded
Raft state, so a whole cluster restarts in one round trip.

The cost is availability. If a store restarts while another is down, the ranges that they share stop,
unless the store can prove that it has forgotten nothing. Replicas ask at startup and not at their first request.

The wait used to end when the lost-store timer fired. That was wrong: the silent voter is exactly the one
that may hold the last copy of a forgotten write, and the timer then discarded it. Now only an operator's
acceptance of the loss ends the wait.

## Details that were not obvious

- Raft cannot lower a follower's match index, and panics at a commit index beyond the log. A replica
  that finds itself behind its match index raises its term, which makes the leader start over.
- A replica that a split, a snapshot or a repeated `CreateRanges` creates may have existed in the
  forgotten interval. It is recovering too, unless the split is later than every log reported at recovery.
- A destroyed replica's answer does not count, because its log is unknown. The newest descriptor
  among the answers decides who must answer.
- A reported position may include an unsynced entry that its holder then loses. Positions are therefore
  requested again while they forbid a vote.

A retired data directory is renamed, not deleted, in case every store was restored from a backup.

## A heartbeat that committed the wrong entries

A heartbeat commits up to the follower's match index, which the leader learned before the follower's disk was
replaced by a copy. If the copy held uncommitted entries of an older term at those indexes, they were applied.
The status exchange compared the match index only while the sender still led, so a heartbeat that was held
back during recovery passed unchecked. The fault tests missed it, since it needs a copy with a divergent log
and a leader that loses its role between the heartbeat and the status response.

Dropping the held message would fix that history, but not a heartbeat delayed in the network. Instead every
heartbeat names the term of the entry that it commits, as an append does, and a follower with another entry
there ends the leader's term.

## A peer that fails well after the store

Store S loses power, P dies a minute later, and S restarts. S has no proof of its own, and P cannot answer.
But P could have answered in advance: once it has fenced S, it sends S nothing, so its term and log position
from then on cover everything that the two did together. P leaves them with the third member, which relays
them to S. S then applies the usual restrictions: no vote in that term, and none for a shorter log.

S must know that P did not resume talking to S's old process after it sent the status.

| Option | Cost |
|---|---|
| Batches carry a disk sequence that meta has recorded, and P ignores S up to the one at which S died | A second durable record at P, and up to 2 s more before a paused store is heard again (projected). |
| **Reuse the fence.** P already withdraws a fence only through meta. Meta keeps the sequence of the last withdrawal, and tells S at its registration. | One number per store. Chosen. |

A relayed status cannot show a later membership change. It therefore counts only if its epoch is not above
the one that S knows. It lives in memory, so it is gone if the third member restarts too.

## Fences during a move

A fence replaces P's answer because whatever S has forgotten also reached a voter that does answer. That holds within one
configuration, and we wrongly assumed it across a move. The simulation found a counterexample in 1 of 6,000 seeds of
`disk_loss_under_churn`, after 100,000 random seeds had not:

1. A range moves from {L, Q, S} to {P, Q, S} while Q is partitioned. S has fenced P.
2. L leads the joint configuration, and commits entries with S and P. One of them demotes L to a learner.
3. P dies and S restarts on an old disk. S skips P, ignores the learner L, and elects Q, which lacks those entries.

Reading the rule again gave three more histories. Each has a test in `recovery_membership_test.go` that failed before the fix.

| History | Rule now |
|---|---|
| A demoted leader, as above | A fence counts only if no learner's log is ahead of every known log of a voter |
| A learner has been promoted and has led, which the answering voter does not know | A fence counts only once every learner has answered, unless it is fenced too |
| The voter whose log covered the learner's loses unsynced entries | A reported log that shrinks starts the recovery again |
| The answering voters have committed a promotion, but not applied it | A replica gives no status while it has such an entry. If it cannot apply, it asks for a snapshot. |

The argument: a forgotten vote or acknowledgement involves a replica X on an unfenced store, which was then a voter. If X is
a voter of the newest descriptor, its position restricts S's votes. If it is a learner, a position at least as recent does. If it was removed,
the removal was committed later by the new voters alone. That quorum either lacks S, or has an unfenced voter that holds X's entries.

Two simpler rules were rejected. Ignoring fences whenever the epoch has changed would block ranges under repair, which is when a
store is dead. Requiring the learners' logs of every candidate is the deadlock of [the first audit](promise-audit.md#the-first-audit).

## The last surviving replica

`RecoverRange` makes one replica the only voter. The survivor applies its whole log first, because an entry
that it does not know to be committed may have been acknowledged; raising the epoch first would reject those
entries. It stops before an entry that removes the survivor itself. If several replicas survive without a
quorum, only the most recent log may continue.

A survivor that has missed a split must not keep its wider span: at a higher epoch, that would make the healthy
replicas of the other half look obsolete, and they would delete themselves. It repeats the split at the
directory's boundaries instead. Its children lack the writes before the real split, so they start below the
usual first log index, and a healthy group replaces them by a snapshot instead of appending to them.
