# Baseline

The tag `baseline` is commit `cd60609714397acd8808097b12987a9ad829b065`. It is the first commit that
passes `make lint`, `make test` and `make demo` with all four roles, and later versions are measured
against it. It already has segment files, bit-packed blocks and the radix sorter, so it is not a
naive starting point: those gains are in their own entries.

## 53331da against the baseline and the release

Each commit's own `rangefill bench --rows 100000000`, alternating, on 32-core AMD EPYC virtual machines without AVX-512. Every listed build
was verified. Each machine first ran one `calm` build of 53331da that is not counted: 2.23 and 2.11 s.

| First machine | cd60609 | 53331da |
|---|---|---|
| `calm`, s | 5.95, 4.00, 4.51 | 1.82, 2.40, 1.94 |
| CPU ns per row | 1,056, 829, 878 | 329, 463, 331 |
| `live`, s | 18.1, 21.4, 19.7 | 3.79, 5.87, 4.66, 5.85, 5.31, 4.44, 5.46 |
| Write p99 during it, ms | 2,512, 8,207, 3,221 | 10.2 to 13.8 |

The second `live` run of cd60609 had 96 s of steal time, and the others at most 7 s. Its write backlog lasted through all three baselines.

The second machine's host was contended: its cores waited 3,344 s in 865 s, and `calm` took two to three times as long as the uncounted build.
PostgreSQL ran before each pair. A timeout ended the release's third `live` run.

| Second machine | 22dcf4d | 53331da |
|---|---|---|
| `calm`, s | 9.96, 7.20, 6.97 | 7.24, 5.71, 4.79 |
| CPU ns per row | 778, 699, 690 | 566, 524, 486 |
| `live`, s | 8.73, 13.33 | 11.94, 5.24, 6.38 |
| Write p99 (baseline), ms | 56.1 (14.1), 22.5 (12.0) | 60.2 (29.1), 12.0 (9.6), 16.0 (9.2) |

## Targets

| Target | Result |
|---|---|
| `calm` at 20 times PostgreSQL | Missed: 7.9 alternating on the contended host. The first machine's median is 17.6 times PostgreSQL's 34.2 s from an earlier comparison. |
| `live` at 10 times | Missed: 8.7 alternating. The median of all ten builds, from both machines, gives 10.3. |
| Text keys at 10 times | 18.8 on 32 cores, from one PostgreSQL build; missed on 8 cores, at 9.4 |
| UUID keys at 10 times | Missed on 8 cores, at 7.5. On 32, a timeout ended PostgreSQL's build after 42 s. |
| The guard in ten of ten | Missed: seven |
| `churn` within 1.1 times `live` | Undecided: one run of 6.1 s at 397c076, whose `live` builds took 4.8 to 10.2 s ([pacing](pacing.md)) |
| `chaos` within 3 s more | Missed: one run of 10.8 s at 397c076, 3.6 s above its `live` median |

The UUID build took 12.65 s: 0.28 to plan, 2.43 to scan and 9.94 to ingest, against a projected ingest floor of 3.5 s. It wrote 8.7 GB and kept
11 of 32 cores busy on average, with 2 s of steal time. So the ingest is not bound by CPU; whether it waits for the disk was not examined.
