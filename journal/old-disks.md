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

The cost is availability. If a store restarts while another is down, the ranges that they share stop
until that store returns or is declared lost. To keep this window short, replicas ask at startup and
not at their first request, and a store reports ready only afterwards, or after 2 s.

## Details that were not obvious

- Raft cannot lower a follower's match index, and panics at a commit index beyond the log. A replica
  that finds itself behind its match index raises its term, which makes the leader start over.
- A replica that a split, a snapshot or a repeated `CreateRanges` creates may have existed in the
  forgotten interval. It abstains too, unless the split is later than every log reported at recovery.
- A destroyed replica's answer does not count, because its log is unknown. The newest descriptor
  among the answers decides who must answer.
- A reported position may include an unsynced entry that its holder then loses. Positions are therefore
  requested again while they forbid a vote.

A retired data directory is renamed, not deleted, in case every store was restored from a backup.
