# Predicting the ingest

## Problem

During the scan, the ETA predicted the ingest as a [fixed multiple of the scan](build-sizing.md), about 1.2 for a short build of integers. The measured multiples
range from 0.5, for three indexes on 10 cores, to 2, under traffic on 32 cores with one disk. The scan of a short build uses the CPU and writes nothing, so it cannot
show whether the disks will bound the ingest.

## Options

| Option | Verdict |
|---|---|
| Another fit of the multiple | A multiple of 1 is off by +33% and -33% at the two ends. |
| The ratio of the cluster's previous build | Not built. It knows nothing in the first build, or about another kind of key. |
| Sync some runs as a probe | Not built. It adds the writes that [deferred syncs](run-copies.md#deferred-syncs) have removed. |
| **The longer of a bound by the CPU and one by the disks** | Chosen |

The CPU's bound is 0.75 times the scan, multiplied by the size of the index over that of the runs. For the disks' bound, each store reports the rate of its fastest recent
direct write, from any import, compaction or build. The mean would count the wait for other requests, and would not show that stores share a disk. An ingest is assumed to reach a fixed share of the peak, and a
lower one under traffic, which leaves one request in flight. A store that has written no large file since its start reports nothing.

**Wrong guess: that the plan knows the size of the index.** Its small sample gave 157 to 183 MB for about 200 MB of integers, and 156 for about 85 MB of text. The forecast
now scales that by the size of the committed runs over the planned one.
