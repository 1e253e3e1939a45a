# The CPU cost of replication

## Problem

5,000 SQL writes and 2,000 reads per second kept six stores at about 14 cores. That is 19,700
proposals, 59,000 appends and 4,500 read indexes per second. The guess was that frames, syncs and
their wakeups dominate.

## Measurements

One idle 32-core AMD EPYC virtual machine: `cluster start --stores 6 --workers 4 --gateways 2`,
5 million rows in 1,000 ranges with the index public, `workload run --rate 7000`, sampled for 5 s. The
workload was changed to uniform keys, because the queue of the hottest row otherwise hid every other
effect. Each cell lists all runs.

| Variant | Store cores | Frames/s (thousands) | Syncs/s (thousands) | Write p50 (ms) |
|---|---|---|---|---|
| A. Every message is sent at once | 13.98, 14.11, 14.50, 13.68, 13.83 | 44-51 | 6.0-8.0 | 10.4-13.4 |
| B. A, but only one follower is urgent; the other waits up to 4 ms | 12.87, 13.17 | 33-35 | 7.4-8.4 | 9.7, 10.9 |
| B with 10 ms | 13.08 | 32 | 7.7 | 10.6 |
| B, appends wait for the running sync | 12.57 | 28 | 7.9 | 11.0 |
| B, at least 1 ms between syncs | 12.80, 13.35 | 33-34 | 5.2-5.3 | 10.0, 10.8 |
| B with both | 12.42 | 25 | 5.2 | 11.3 |
| B, `GOMAXPROCS=3` on all nodes (stores default to 6) | 12.23 | 33 | 8.0 | 10.6 |
| B, `GOMAXPROCS=2` (write p99 58 ms instead of about 20) | 10.44 | 30 | 7.6 | 12.7 |
| B with 10 ms, `GOGC=400` | 14.82 | 28 | 7.5 | 14.2 |
| **C. B, and followers apply once per tick** | 12.68, 12.57, 12.56 | 33 | 7.2-7.8 | 10.6-11.2 |
| C, `GODEBUG=madvdontneed=0` | 12.60, 12.53, 12.46 | 32-34 | 7.3-8.1 | 9.8-11.1 |

C is kept: about 10% less than A at the same latency. Pacing appends or syncs gained at most 4% and
adds latency on fast disks, so both were dropped.

Variant A already omits appends that carry only a commit index, saves the log record only when recovery
needs it, and truncates in batches. Those three were not measured by themselves.

## What the guess got wrong

Halving the frames saved 11%. A profile of B with 1 ms between syncs is flat:

| Part | Share of a store |
|---|---|
| Event loop, including the Raft library and log writes | 22% |
| Applying commands | 19% |
| Sending and receiving gRPC | 27% |
| Go scheduler | 12% |
| Request handlers | 6% |
| Write-ahead log writes and syncs | 6% |

Across these, system calls are 19%, allocation 10% and memtable searches 7%. Memory is slow on this
kind of machine: on a loaded one, a dependent load cost about 200 ns even within 2 MiB, with or without
huge pages. Pinning each store to two cores did not help either (4.5-5.1 cores against 4.0-4.8, three
alternating samples at 2,500 operations/s on a loaded host). A large gain needs fewer proposals per write, now 3.9, not cheaper ones.

## Running the event loop on the caller

A proposal passed from the request's goroutine to the loop, the syncer, the loop, an applier and back.
Now whoever has an event runs the iteration if the loop is free, and then the short applies and the
requests' callbacks. Tasks that prove slow, as with a cold cache, move to workers for a second. The
goroutine that supplies the ticks runs none, or a hung read would stop the detection of a hung disk.

An 8-core AMD EPYC virtual machine with 3 stores and 2 gateways, 1 million rows in 500 ranges,
`workload run --rate 3000`, the variants alternating in one cluster. 24f4dee removed them.

| Variant | Store CPU per statement (µs) | Write p50 (ms) |
|---|---|---|
| Every iteration on the standby goroutine, every task on a worker | 1,008, 1,041, 981 | 11.5, 13.0, 11.5 |
| **On the caller** | 960, 976, 922 | 10.1, 11.0, 15.2 |
| Also at least 1 ms between syncs | 952, 923, 1,024 | 11.0, 11.4, 13.0 |
| Also a deferral of 16 ms instead of 4 | 1,012, 927, 950 | 9.9, 13.9, 11.5 |

The guess was that hand-offs were most of the cost. They were 6%: most wakeups come from sockets and
from the disk, and a store's profile stays flat (event loop 19%, applies 17%, Go scheduler 14%, syncs 12%).

With [the WAL](raft-log-storage.md) the loop is 18 to 22% busy at 7,000 statements/s on 6 stores, so it
was not sharded. `rangefill_raft_event_loop_busy_seconds_total` shows its load. Non-urgent proposals were
not built either, because lazy commits travel inside other commands.

`go test ./internal/store/replica -run - -bench Proposals`, on in-memory disks with a round trip of 3 ms and
768 commands in flight, on the same 8 cores:

| Ranges | Commands/s | CPU of three replicas per command (µs) | Allocations |
|---|---|---|---|
| 1 | 104,000, 101,000, 100,000 | 42, 45, 45 | 78 |
| 1,000 | 20,000, 24,000, 21,000 | 192, 163, 189 | 293 |

One range needs no packing of commands into entries. With many ranges, about half of the allocations are the
Raft library's, which has a pointer for every field of a message.

The responses of one applied batch share a socket write. With 400 sessions inserting ascending keys into one
range through 2 gateways, on the same 8 cores, store CPU per insert fell from 92, 86 and 89 µs to 90, 81 and 77.
The rate stayed at about 23,000/s.
