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
