# Admission control

## Problem

Foreground p99 must stay within 1.5x of its value without a build, with no tuning. A fixed rate
limit is too slow on an idle store and too fast on a loaded one.

## Decision

Bulk work runs in units of about 1 MB that each hold a slot. Every 100 ms the store compares the
latency of its own reads and writes with a baseline that it learned while no build ran, and changes
the number of slots, which may be fractional. Workers are slowed only by back-pressure.

Measured with `bench --scenario live --rows 5000000 --ranges 50 --stores 3 --workers 2 --gateways 1
--write-rate 150 --read-rate 150`, pinned to 3 cores of an overloaded host, alternating. "Off" fixes
the budget at its maximum.

| Admission | Build, s | p99 during the build, ms | Baseline p99, ms |
|---|---|---|---|
| On | 7.2, 5.8, 5.9 | 161, 75, 102 | 98, 35, 68 |
| Off | 2.7, 3.1, 2.6 | 178, 189, 140 | 28, 104, 40 |

The baseline varies by almost 4x between runs, so this shows only the direction and the price. It
does not show that the guard holds: the ratios with admission are 1.6, 2.1 and 1.5.

## What the first version got wrong

- It started every build at the full budget. For a build of a few seconds, the first window alone is
  more than 1% of the requests. A loaded store now starts at one slot.
- It counted any window without bulk work as baseline, also while workers were busy sorting. A window
  now counts only after a second without bulk work.
- A trace showed the budget growing to its maximum of 16 while usage stayed near 0.2, so the next
  burst was not limited at all. It now grows only while work is waiting.
- A long queue could outlast the clients' idle timeouts. No unit now waits longer than 500 ms.
- Reads of a segment by a peer were throttled, although that peer's Raft log waits for the file.

## On a quiet 32-core host

`bench --scenario live --rows 100000000`, one run per line. Without a build, read p99 was 9-11 ms and
write p99 21-27 ms, with outliers up to 25 and 50 ms when the virtual machine's own host was busy.

| Variant | Build, s | Read p99, ms | Write p99, ms |
|---|---|---|---|
| No admission | 3.9 | 91 | 399 |
| No admission, workers `SCHED_IDLE` | 4.3 | 94 | 305 |
| No admission, workers `SCHED_BATCH` with 10 ms slices | 4.1 | 100 | 357 |
| No admission, workers `SCHED_IDLE`, all data on tmpfs | 3.9 | 71 | 183 |
| Back-pressure only (the design above), 96 slots | 16.4 | 27 | 80 |
| No admission, `SCHED_IDLE`, 8 slots | 6.6 | 24 | 71 |
| No admission, `SCHED_IDLE`, 4 slots | 10.6 | 15 | 40 |
| Slots follow the budget, budget fixed at 0.1 (baseline 14 and 33 ms) | 38.2 | 16 | 44 |
| Slots follow the budget, budget fixed at 0.042 (baseline 21 and 65 ms) | 95.2 | 20 | 57 |
| Slots follow the budget, adaptive with a target of 1.4 (baseline 12 and 27 ms) | 28.7 | 20 | 57 |
| The same (baseline 30 and 82 ms) | 16.9 | 32 | 92 |

Three guesses about the cause were wrong.

- **The kernel's scheduler.** No policy for the workers made a difference. Even 32 spinning processes
  beside the traffic raised p99 by only 1.4x.
- **The log's fsync waiting behind bulk writes.** On tmpfs the ratio was still 10x.
- **Bulk work inside the store process.** A build on a second, separate cluster on the same host hurt
  as much as a build on the same one: mean read latency at the gateway was 15 ms against 12 ms, from 3.3 ms.

During that separate build a timestamp round trip went from 0.28 to 0.41 ms, but a read index, which
has the same hops, went from 1.1 to 5.8 ms. So the build slows all code on the host by about half,
probably through the shared cache and memory, and that saturates the stores' single Raft event loop,
which is half busy already. This explanation fits the figures but was not confirmed by a profile.

Back-pressure alone was worse than fewer slots on both axes. It slows all subtasks equally, so they
finish reading together and then sort and write in one burst. Workers therefore now limit their claims
to two per unit of the median store's budget. A loaded store starts at 0.125, never goes below 0.1, and
aims at 1.25x. It relearns its baseline after one second at the floor, because maintaining the new
index doubles the proposals per write, which is no fault of the build.

The price is steep on one host, where the traffic alone takes 18 of 32 cores: 4 s without the guard and
20 s or more with it. Several event loops per store, or fewer proposals per write, would move that curve.
