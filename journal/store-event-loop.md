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
