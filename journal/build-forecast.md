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

## Probes and the budget

Eight builds were recorded on 10 cores of the busy Xeon, with a shared disk, at 2cec95f4: the job's records about every 0.1 s, and each published budget. The command was
`rangefill bench --scenario live --rows 30000000 --stores 3 --workers 2 --gateways 1 --ranges 300 --read-rate 1000 --baseline-duration 1s --write-rate N`.
The forecast was then replayed offline with rescaled timestamps: a probe takes no time, and in the last two columns other time is weighted by the ratio of its budget's share to the current one.
The replay knows the exact history of the budget, which the job's records lack. No constant was fitted, and the variants were chosen after seeing only the first build.
Each cell is the range of the error in percent, over 36 to 61 samples from a fifth to nine tenths of the build, which is stricter than the nine samples above.

| Writes/s | Seconds | Unchanged | Without probes | Also weighted by the ratio's square root | Also weighted by the ratio |
|---|---|---|---|---|---|
| 500 | 8.9 | -25 to 90 | -29 to 64 | -1 to 70 | -3 to 150 |
| 2,000 | 7.6 | -2 to 16 | -12 to 4 | -15 to 24 | -21 to 64 |
| 500 | 5.3 | -17 to -1 | -22 to -4 | -20 to -3 | -19 to -2 |
| 2,000 | 5.8 | -14 to 210 | -16 to 66 | -18 to 40 | -22 to 20 |
| 500 | 5.5 | -23 to -2 | -28 to -2 | -32 to -1 | -35 to 4 |
| 2,000 | 6.8 | -17 to 105 | -19 to 20 | -20 to 13 | -22 to 7 |
| 1,000 | 5.0 | -16 to 39 | -22 to -4 | -22 to -2 | -25 to 3 |
| 500, `--keys text` | 7.1 | 0 to 182 | 0 to 45 | 0 to 36 | 0 to 30 |
| Builds within 20%, before rounding | | 2 | 2 | 0 | 1 |
| Samples within 20%, of 379 | | 273 | 281 | 301 | 287 |

**No variant meets the target in more builds, and the forecast is unchanged.**

- The first probe causes most of the largest overestimates. It starts at about 0.57 s, during the first checkpoints, and lasted 0.3 s in seven builds.
  Excluding probes lowers the worst error from 210% to 66%, but needs the workers to record their paused time, which is not built.
- The current budget is a poor predictor of the later one. In the first build it fell from 0.3 to 0.04 and rose to 0.64.
- Excluding probes enlarges the underestimates. The seven ingests of integers took 1.06 to 2.0 times the disks' bound, with a median of 1.65.
  A new fit of `pacedWriteShare` together with the exclusion is untried.
