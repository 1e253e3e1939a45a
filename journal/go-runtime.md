# The Go runtime in a node

All figures are measured on an 8-core AMD EPYC virtual machine, with the cluster and the load of
[transport](transport.md) unless stated. Its speed drifts by about 10% between runs, and its latency by more.

## The monitor thread

CPU time per thread showed that the runtime's monitor thread (`sysmon`) used 13% of all CPU time and made 40%
of the context switches. It is absent from Go's own profiles. It sleeps 20 us at a time, and backs off only
after 50 rounds in which it neither took a processor from a system call nor was woken by one. A node that
often idles or syncs never gets there, and each round costs about 25 us on a virtual machine.

The runtime has no setting for it, but the kernel lets a thread's sleeps end late by its *timer slack*.

| Slack | Cores | Of which the monitor | Context switches/s | Write p50 (ms) |
|---|---|---|---|---|
| 50 us, the default | 5.73 | 0.75 | 95,000 | 22 |
| 300 us | 5.46 | 0.39 | 73,000 | 18 |
| **1 ms** | 5.18 | 0.20 | 67,000 | 13 |
| 1 ms, the monitor only | 5.51 | 0.21 | 72,000 | 13 |
| 4 ms, the monitor only | 5.03 | 0.06 | 67,000 | 13 |

A later alternation of 1 ms and the default gave 5.31 and 5.33 cores against 5.70 and 5.89. Changing one other
thread needs `CAP_SYS_NICE`, while a process may change all its threads, so nodes use 1 ms on all.

The costs: a Go timer fires up to 1 ms later, and a blocking system call keeps its processor for up to 2 ms.
At `--rate 200` write p50 was 6.7 ms instead of 6.0, and at `--rate 400` 6.5 instead of 6.4 (one run each). During
a build of 15 million rows under `--rate 700`, write p99 was 39 and 40 ms against 36 and 38, and the build took
6.4 and 5.3 s against 7.7 and 6.4.

Sockets between nodes use raw system calls (`internal/rpc/socket.go`), which do not wake the monitor. That
was not measured apart from the frames.

**Wrong guess: that the slack delays only timers.** Before a thread steals the goroutine that a running one has just made ready, it sleeps for 3 us (`runqgrab`), and so for up to 1 ms.
That delays each hand-over from a busy goroutine, such as a scan's from the poller to a worker. On 10 cores of a busy Intel Xeon virtual machine at 4,000 statements/s, with the slack alternating in one
cluster, a scan of ten rows had a p50 of 2.38 ms, and 1.93 with 50 us on all threads but the monitor (measured, 12 windows each). The CPU time rose by 2%.

In af634b29, a thread restored its own slack at every 16th frame of a connection. Doing that once would not last, because the monitor itself starts threads, which inherit its slack.
On the quiet AMD host that scan then took 1.80, 1.92 and 1.75 ms instead of 2.39, 2.42 and 2.53. **It was removed all the same.** A sleeping thief also suppresses further wakeups, so the gateways' CPU time rose by 10%.
With 400 writers of one row, their context switches per statement rose from 1.0 to 1.5. Precise timers only while a gateway has little load might keep both gains, and were not tried.

## Thread counts on 32 cores

One quiet 32-core AMD EPYC virtual machine, commit 3ab245a, 2 million rows in 500 ranges and
`workload run --rate 7000` for 20 s, two runs per row. The slack alternated every 4 s within each run. The latencies
are those of seconds 12 to 16, with 1 ms. Seconds 16 to 20, with 50 us, had a p99 lower by up to 2 ms.

| `GOMAXPROCS` of all nodes | Cores with 1 ms of slack | With 50 us | Read p99 (ms) | Write p50, p99 (ms) |
|---|---|---|---|---|
| The local defaults: stores 6, gateways 8, meta 3 | 10.1 to 11.2 | 11.4 to 12.5 | 7.5, 6.8 | 5.8, 5.2; 13.1, 11.3 |
| 3 | 9.2 to 10.0 | 10.7 to 11.5 | 6.4, 6.2 | 5.2, 4.9; 11.3, 11.0 |
| 2 | 8.1 to 8.3 | 9.9 to 10.6 | 8.5, 8.9 | 5.3, 5.3; 15.1, 14.4 |

Three threads save about 10% at the same latency. They also cap a node at three cores, and the effect on builds,
loads and peak throughput was not measured.

## Idle nodes

A wakeup costs an idle process several context switches, far more than the work that follows. Periodic tasks
therefore fire at multiples of their interval since the start of the process (`concurrency.GetTickDelay`), which
merges a store's 40 timer wakeups per second into 10. The store list is polled every 10 s instead of every second,
and a connection without a call is not probed.

| Idle, in millicores | Before | After |
|---|---|---|
| 60 stores, 12 workers, 2 gateways, 3 meta nodes, 200 table ranges | 1,786 | 892 |
| One store, one worker, one gateway, all meta nodes | 22, 4.6, 11, 409 | 10, 2.5, 7, 249 |

With 6 stores, the slack by itself gave 331 to 240. What remains in a store is its 10 ticks per second,
the heartbeat and its sync. The tick times elections and failure detection, so it was kept.

## Settings that did not pay

Wrong guess: small heaps collect many times a second. Under the load a store has 30 MB of live heap and
collects every 4.5 s for 8 to 16 ms; a gateway collects every 5.6 s for 40 to 60 ms (`GODEBUG=gctrace=1`).

| Setting on all nodes | Cores | Write p99 (ms) |
|---|---|---|
| Default, seconds 20 to 40 of three runs | 4.54, 4.61, 4.66 | 48, 31, 26 |
| `GOGC=400`, alternating with those | 4.57, 4.58, 4.61 | 33, 29, 22 |
| Default, two runs of an earlier version | 5.19, 5.26 | 47, 52 |
| Transparent huge pages `always`, alternating with those | 5.08, 5.21 | 51, 45 |
| `GOMAXPROCS=2`, the local default on 8 cores, at `--rate 3500` | 5.34 to 5.50 | 39 to 55 |
| `GOMAXPROCS=1` | 4.92 | 105 |
| `GOMAXPROCS=3` | 5.60 | 34 |

`GOGC=400` may lower p99 a little, but the gain is within the noise,
and it multiplies the memory of a store with a full block cache. `GODEBUG=madvdontneed=0` changed nothing.
