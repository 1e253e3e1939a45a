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
