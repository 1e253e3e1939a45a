# The timestamp oracle

## Problem

A transaction takes up to two timestamps, so the oracle is on the path of every SQL statement. A
timestamp must exceed every one that was returned before it was requested, even if the old leader was
paused and does not know that it was replaced. A leader lease would make a grant free, but it needs a
bound on clock drift, which the design rules out. So every batch needs a round trip to another member.

## Confirming leadership

**First version: etcd's ReadIndex**, then a local read of the key that a new oracle overwrites. I
guessed 300 to 400 us of CPU per batch. It cost over 1,000 us: the request passes through the read
loop, the Raft node, the Ready loop and the stream writers, on both followers, and each hand-over wakes
a thread.

**Chosen: ask one follower for its Raft term** on a dedicated TLS connection, from the goroutine that
serves the request (`internal/meta/member/leadership.go`). If the leader and one other voter of three are
still in the leader's term, nobody else has been elected. This is the argument of ReadIndex, with the
leader's own Raft configuration deciding what a majority is. When the follower does not answer in
about 50 ms, or with more than three voters, the oracle uses ReadIndex.

Measured with closed-loop clients that call `GetTimestamp`, each with its own stream, for 3 s. CPU is
the sum over the three meta processes. The 32-core AMD EPYC host had a load average of 92 to 129 from
other work, so only the ratios mean something. Two runs each, alternating:

| Clients | ReadIndex: CPU us per batch | p50 us | One follower: CPU us per batch | p50 us |
|---|---|---|---|---|
| 1 | 1,138 / 1,147 | 772 / 814 | 582 / 311 | 539 / 320 |
| 2 | 1,025 / 1,018 | 1,199 / 1,284 | 377 / 287 | 507 / 472 |
| 16 | 279 / 236 | 2,657 / 3,138 | 185 / 174 | 2,147 / 2,794 |

In the leader's profile, 43% is now system calls and 13% futex. What remains is the four messages per
batch, so further gains need fewer batches, not a cheaper handler.

Considered and not built:

- *The follower reports its applied revision* instead of its term. That needs no access to Raft's
  state, but a new oracle must then wait until a majority has applied its takeover, and I could not make
  that safe across two membership changes without a second durable protocol.
- *The follower reports etcd's cached leader id.* It saves one hand-over, but cannot tell "still the
  leader" from "the leader again".

**Frames instead of a gRPC stream**, together with the timer slack of [go-runtime](go-runtime.md), halved
the cost again. The same closed-loop clients for 2 s on a quiet 8-core AMD EPYC virtual machine, two
alternating runs each:

| Clients | gRPC: batches/s | CPU us per batch | p50 us | Frames: batches/s | CPU us per batch | p50 us |
|---|---|---|---|---|---|---|
| 1 | 1,492 / 1,537 | 860 / 851 | 630 / 627 | 2,580 / 2,883 | 389 / 344 | 359 / 323 |
| 2 | 2,918 / 4,025 | 587 / 479 | 635 / 487 | 5,059 / 6,224 | 292 / 235 | 377 / 311 |
| 16 | 19,407 / 21,175 | 127 / 127 | 784 / 716 | 30,479 / 32,908 | 74 / 68 | 487 / 459 |
| 64 | 34,368 / 37,601 | 69 / 66 | 1,785 / 1,604 | 58,469 / 65,165 | 40 / 34 | 1,012 / 896 |

Two further savings were not built:

- *Reading the term without asking etcd's Raft goroutine*, which is about a quarter of meta's profile. The
  only synchronous signal of a term change is a log line, and safety should not rest on that.
- *Three messages instead of four* (client to follower to leader to client). It saves at most a third of
  meta's work, but every client would need a second route and a fallback for a paused follower.

etcd exposes the term only through the process-wide `expvar` `raft.status`. If an etcd upgrade removes
it, the oracle stays correct and `rangefill_meta_timestamp_slow_confirmations_total` rises.

**The follower's cached leader id** was rejected above too early. It cannot tell "still the leader" from "the leader
again", but the leader can: it reads its own term *after* the reply. etcd stores the id before it sends any message of
a new term. The follower now answers without waking its Raft goroutine.

With `workload run --rate 3000` for 10 s, alternating, on a 32-core host with a load average of 80, the three meta
processes together used 338, 297 and 326 us per batch before, and 285, 276 and 278 after: 13% less. Per statement the
runs overlap (183 to 236 us against 143 to 222), and an idle cluster's 130 millicores are 43 us of that.

**One poller, and no question to the leader's Raft goroutine.** 42% of meta's profile was Go's scheduler, because each of the three
socket reads of a batch woke a goroutine and a spare thread. Requests and probes now share [one poller](store-event-loop.md).

The leader reuses etcd's Raft status while three values are unchanged that etcd stores before it sends anything: the leader's id,
the count of leader changes, and the commit index, which must have been applied. The commit index alone would fail if a member that
lost its hard state in a torn write passed a successor's entries on without their commit. `LeaderChangedNotify` would leave a
window, because etcd stores the id before it closes that channel. The count is a Prometheus counter; without it, nothing is cached.

On an 8-core AMD EPYC virtual machine with 3 stores and one gateway at `workload run --rate 3500`, meta used 158 and 159 us per
statement before, and 138 and 135 after, of which about 37 are its idle cost. A batch took 189 us in the leader before, and 165 and 126 after.
Most of the rest was in the kernel. Gateways later took over the probe ([client-confirmation](client-confirmation.md)).

## The high-water mark

The mark is written 2 s ahead, every 0.5 s. A plain put is wrong: a write that timed out can apply
after a later one and lower the mark. `metakv.ExclusiveWriter` makes each write a compare-and-swap on
one key, which also tells the writer whether a timed-out write applied. The store registry uses it too.

## Clocks

Locks and schema leases expire by the physical part. With `max(wall clock, last)`, a backward jump of
an hour would stop all expiry for an hour, and a forward jump would expire everything at once. The
oracle instead advances by the monotonic clock and corrects towards the wall clock by at most 10%. Only
a new leader adopts its wall clock, and only forwards.

## Failover

At 200 writes/s, the slowest write took 1.3 s when the leader was killed and 2.3 s when it was paused
(one run each, six cores). etcd's election takes 1 to 2 s of that.
