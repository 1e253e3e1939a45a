# One goroutine for a store's I/O

## Problem

At 5,000 writes and 2,000 reads per second, six stores spent about 900 µs of CPU per statement, and the profile
was flat. Every socket had a goroutine, and every log sync a hand-over to another. Go's scheduler answers each
such wakeup with a second one, for a thread that looks for more work, and on a virtual machine a wakeup costs
more than a small request.

## Design

`internal/platform/poller` has one level-triggered epoll set for the accepted frame connections, the deferral timer and
the completions of log writes. A batch of ready descriptors becomes one iteration of the replication core.

- **TLS is unchanged.** Each connection's blocking read loop runs as a coroutine (`iter.Pull`), which yields
  instead of waiting. One `recvfrom` per turn means that no call ever finds the socket empty.
- **A socket must leave Go's poller,** or an idle thread still wakes for each packet. The descriptor is
  duplicated and made blocking, the original is closed, and calls pass `MSG_DONTWAIT`.
- **Log writes use `io_submit` with `RWF_DSYNC`,** after the iteration's messages have been sent. A write that
  extends a file would block there, so the first pass over each file, a frame above 256 KiB and any failure go
  to a worker. So does everything where the interface is missing, and in the simulation.
- **A blocked callback must not cut the store off.** A watchdog starts another polling goroutine after 100 ms.
  Applies and reads move to workers while they take a third of the time, or while slow ones take a fifth.

## Measurements

An idle 32-core AMD EPYC virtual machine, `ROWS=2000000 DURATION_SECONDS=5 test/scale/statement-cost.sh`, the
variants alternating in one binary. Latencies are p50 in ms.

| Variant | Store CPU per statement (µs) | Reads | Writes |
|---|---|---|---|
| A goroutine per connection | 912, 870, 857 | 2.49, 2.35, 2.37 | 6.61, 6.10, 6.16 |
| The poller, with syncs on a worker | 744, 727, 722 | 2.42, 2.40, 2.30 | 7.23, 7.08, 6.81 |
| The poller, with `io_submit` enabled | 749, 757, 705 | 2.49, 2.52, 2.28 | 7.23, 7.01, 6.41 |
| That, and a deferral of 12 ms instead of 4 | 706 | 2.35 | 6.88 |
| That, and memtables of 4 MiB instead of 16 | 746 | 2.40 | 6.88 |
| That, and `GOGC=400` | 785 | 2.59 | 7.30 |

The poller by itself saves 16% of the CPU time, and makes writes slower. The last three rows are single runs
within the noise, and none was adopted.

The third row says little: those runs lasted 11 s, about as long as the first pass over the log's files, so
few writes can have used `io_submit`. In one longer run on another such machine, the windows of 5 s had write
p50s of 7.9, 8.1, 5.8 and 5.8 ms, and read p50s of 2.5, 2.6, 2.9 and 2.9 ms. A profile in its last seconds
showed the writes going through `io_submit`, and the one sampled store used 0.69 cores, which would be about
590 µs per statement (projected to six stores). Submitting after the messages have been sent came later, and
was not measured. Neither was peak throughput.

## Why it is not half

Wrong guess: the hand-overs were half of the cost. In that profile Go's scheduler is down to 2.5%, and what
remains is work:

| Part | Share of a store |
|---|---|
| Applying commands, of which memtable searches are a third | 23% |
| The core and the Raft library | 18% |
| Sending, three quarters of it loopback TCP | 15% |
| Receiving and decoding | 13% |
| Submitting log writes | 7% |
| `epoll_wait` | 6% |
| Evaluating reads | 6% |

The polling goroutine is busy about 45% of the time, and an indexed write passes it about ten times, so queueing
probably takes back what the missing wakeups save. Fewer Raft rounds per statement, and several cores per store,
each with its own ranges and connections, are the next steps. The core was not sharded.

## Less work per statement

A quiet 32-core AMD EPYC virtual machine, the cluster and traffic of `test/scale/statement-cost.sh` with 2 million rows and one worker, seconds 8 to 12,
alternating. Latencies are means of two p50s, in ms. The second row includes the parallel commit and the
[gateways' confirmations](client-confirmation.md), which probably account for most of its gain in latency.

| Variant | Stores (µs) | Gateways (µs) | Meta (µs) | Reads | Writes |
|---|---|---|---|---|---|
| a71987c | 594, 580, 577 | 381, 365, 362 | 126, 126, 128 | 1.84, 1.82, 1.69 | 4.86, 4.91, 4.62 |
| **f1d3062** | 541, 550, 544 | 289, 307, 298 | 83, 87, 85 | 1.39, 1.41, 1.38 | 3.01, 3.10, 3.03 |
| f1d3062, with `epoll_wait` as a raw system call | 538, 537, 516 | 305, 318, 290 | 83, 82, 80 | 1.36, 1.33, 1.27 | 3.01, 2.97, 2.79 |
| f1d3062, never moving short tasks to workers | 553, 553, 524 | 306, 300, 280 | 87, 86, 81 | 1.43, 1.40, 1.33 | 3.14, 3.15, 2.88 |

The raw call gains about 3%, near the noise. It keeps one of Go's processors from all other work, and was not measured during a build, so it was not adopted.
Huge pages for the heap and a deferral of 12 ms changed the CPU time by less than the noise of clusters that ran side by side.

A proposal takes 1.3 ms in its leader, as before, and a sync 0.45 ms. A read takes 0.11 ms there, so most of a read's latency is outside the stores.
The changes in the stores were each too small for the noise of that measurement. These shares are from single profiles on a busy host:

| Change | Effect |
|---|---|
| A run of commands writes no lock that it also commits, and followers apply every fourth tick | With the second change, applies on workers fell from 14% of a store to 6%, and those in the loop rose from 10% to 12%. |
| A leader applies its own proposals without decoding them | 0.7% |
| Raft's input messages, cursors and command writers are reused | About an eighth of the allocated bytes |
| A response without new writes waits for the replica's earlier syncs, not for one more | Not measured |

A saving returns only in part as CPU time: a faster loop makes smaller batches, and so more packets and syncs. System calls are still a third of a store.

**Stalls while memtables grow.** In the first 20 s of traffic, statements stalled for up to 90 ms. Stack dumps showed Go zeroing a new memtable inside
Pebble's commit path, with a page fault per 4 KiB. Pebble doubles its memtable from 256 KiB and has no setting for that. A store now commits a
padding batch at its start and flushes twice, which allocates both memtables. Its idle memory rose from 14 to 25 MB. A long scan
that holds an old memtable can still force an allocation.
