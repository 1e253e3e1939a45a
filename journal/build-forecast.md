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

**Wrong guess: that the plan knows the size of the index.** Its small sample gave 157 to 183 MB for about 200 MB of integers. The forecast
now scales that by the size of the committed runs over the planned one.

## Result

Errors are those of the predicted end, as a share of the whole build, in up to nine samples of `rangefill bench --json` from a fifth to nine tenths of it. Each row is one run.
The Xeon is 10 cores of a busy virtual machine with `--stores 3 --workers 1 --gateways 1`, before the correction by the runs. The EPYC is an idle 32-core one with `--rows 100000000`, at 3f65ca11.

| Build | Seconds | Error before, % | Error, % |
|---|---|---|---|
| Xeon, integers | 2.5 | -5 to +28 | -9 to +17 |
| Xeon, text; UUIDs | 2.2; 3.2 | | -9 to +4; -6 to +18 |
| Xeon, three indexes | 2.1 | -8 to +70 | -16 to -1 |
| Xeon, `UNIQUE` | 3.1 | -12 to +71 | **-21** to -5 |
| Xeon, `live`, beside a load average of 120 | 14.5 | | **-36** to -4 |
| EPYC, integers | 1.9 | | -10 to +17 |
| EPYC, `live` | 5.8 | | -19 to -1 |
| EPYC, `live`, text | 11.2 | | -14 to -6 |
| EPYC, `live`, `UNIQUE` | 6.3 | | **-26** to -6 |
| EPYC, `live`, UUIDs | 41.6 | | **-33** at the first sample, then -19 to +18 |

The runs before the change had other row counts. **The target of 20% holds in 7 of 11 builds.** The validations took 0.43 and 0.47 of their ingests, so their factor rose from 0.3 to 0.45 after these runs.
The paced ingests reached 0.21 to 0.26 of the peak rate where 0.3 is assumed. That share follows the pacing: to fit it again, divide the `write_seconds` of the owner's log line `planned` by the ingest's duration.
