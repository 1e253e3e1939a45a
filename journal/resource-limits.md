# A limit at each resource

## Problem

Three versions of [one budget](pacing.md), derived from the latency of statements, failed in both directions. On d859ed1e:

| Case | Result |
|---|---|
| Disks of 150 MB/s; one disk of 15 MB/s; one link of 100 Mbit/s | 10, 158 and 24 times the write p99. Nothing limited bytes, and the controller took the damage for its baseline. |
| 300 stores | The workers were 83% idle, and the write p99 was still 7 times its baseline. |
| One host with stolen cores | A live build took up to 24 s instead of 5.5. |

The controller, its probes and its two calls are deleted. Package `bulklimit` limits each resource on the machine that has it, and only while a store there has traffic.

Figures are measured. *Testbed* is `test/scale/testbed/measure.py` with 6 stores, one worker and 30 million rows, on six cores of a host whose load average was 50 to 150. Its latencies are noisy, so only large factors count.
*Virtual machines* are 24 machines of 8 cores with two stores and a worker each, 10 more workers, and 1.9 billion rows, in single runs. A fifth of their CPU time was stolen, and up to five cores of one machine.

## Cores

A store's bulk units use half of its threads, and a unit that waits for the disk lends its slot. A worker uses half of its threads, at idle priority, while a store on the same cores has traffic.
The processes learn that from System V shared memory, which holds only times and counters, so a dead process holds nothing.

One burst of requests is no traffic. The single scan of a job's plan had counted as traffic, and an idle build then took 19 s instead of 11 with an outdated limit.

## Links

### Options

| Option | Verdict |
|---|---|
| Explicit credit messages on every stream | Not built. Five kinds of streams would each need them, and a credit is wasted while its sender waits for its own link. |
| A delay-based window per connection, as in LEDBAT | Not built. At 300 stores, most transfers end before it converges. |
| A rate from the greatest throughput, as in BBR | Not built. It cannot tell a full link from slow peers, so it would slow every build. |
| **A rate per machine and direction, below the RPC layer** | Built first. It empties the queue of a link with a steady capacity. |
| **A bound on the bytes in flight** | Added after the rate had failed on virtual machines |

### The rate

A sender waits before it writes. A receiver waits before it reads and keeps a small socket buffer, so TCP's window is the credit, and an older peer needs no change.
Small calls have a connection of their own, and `TCP_NOTSENT_LOWAT` keeps a socket's backlog at 128 KiB.

Each store sends a probe every 10 ms to three other machines while bulk data flows. If all probes of 40 ms are delayed, it pauses the bulk data. Only if that removes the delay does the limit become 80% of the measured rate.
The echo carries the peer's clock, which shows the direction.

| Testbed: links of 40 MB/s, a round trip of 2 ms, 500 or 700 statements/s | Seconds | Write p99, ms (baseline) |
|---|---|---|
| No traffic | 8.1 to 8.8 | |
| Small receive windows only | 9.3 | 163 (14) |
| Three windows in flight, of 770 KB; one | 8.4; 10.5 | 173 (13); 98 (21) |
| The learned rate | 11.5 to 14.6 | 29 (13), 56 (18), 61 (13), 41 (12) |

**Wrong guess: bulk data filled the slow link.** With the rate at its minimum of 1 MB/s, a link of 100 Mbit/s stayed full for 10 s, and `ss` showed the bytes on the Raft connections.
A follower that is fetching an ingested file rejected each later append, and the leader answered each rejection with all entries from the ingest on. The follower now drops those appends, which is safe because Raft tolerates any loss.
The write p99 with that link fell from 62 to 112 ms to 9 and 24.

### How the learned rate collapsed

**First on the testbed.** Links that stall for a tenth of the time, in stalls of 20 ms, made the build take 27 s instead of 14. The backlog of a stall is a real queue of bulk data, and each one lowered the limit by a quarter.
Now a delay that jumps or drains does not count, and the estimate is the greatest rate at which the link was full. That build then took 12.7 s.

**Then on virtual machines, where the same build was at 57% after 245 s.** Without any build, their round trip has a median of 3 ms and a p99 of 24, and it changes within seconds.
Such a delay often ends during a pause by chance. The most stolen machines counted over 100 saturations each and fell to 5 MB/s, and all workers queued on them.
That was the old controller's failure again: **a pause is one trial, and proves no cause.** Three rules were added:

- A delay counts only above twice the jitter that the path has without bulk data.
- While over 3% of a machine's CPU time is stolen, it learns no link rate, and a disk's stall must last 60 ms.
- If four delays occur although the limit is well below the estimate, they have another cause. The limit is removed, and delays of up to twice their size are ignored for 30 s.

### The bytes in flight

On the virtual machines, a stated rate helped little:

| Link limit | Seconds; 22.7 without traffic | Write p99, ms: the build; its scan; its ingest | Baseline |
|---|---|---|---|
| None | 23.4 | 725; about 190; 800 to 1,400 | 125 |
| 150 MB/s | 33.8 | 404; about 220; 350 to 750 | 138 |

The mean sync was equal in both phases. But in the scan the uploads waited for the disk's limit, which bounded them, and in the ingest nothing did. A rate cannot help a machine whose capacity has just fallen below it.

So a process now reads only a few uploads or fetches at once, in turns of four windows, and keeps as many windows unacknowledged, which it reads from `SIOCOUTQ`. A slower link returns these credits later.
A credit and unacknowledged bytes expire after 100 ms, so a dead or paused peer delays the others by no more.

**It did not lower the latency on the virtual machines.** With it and the three rules, no limit collapsed:

| Windows | Seconds | Round trip, ms: p90 (baseline) | Write p99, ms (baseline) |
|---|---|---|---|
| 3 | 28.1 | 27 (14) | 762 (185) |
| 1 | 48.5 | 29 (15) | 1,508 (1,436) |
| **6** | 21.7 | 30 (27) | 1,303 (1,072) |

Two gateways lost over half of their cores from the second build on, so those latencies say nothing. But one window at half the throughput left the round trip as long as six did.
So the guess that a queue of bulk bytes causes it there is unconfirmed. Another one is that a build makes the hypervisor steal more, or delays the userspace tunnel that carries these machines' packets.

On 300 stores, 116 transfers per machine waited for a credit in the ingest, at only 80 MB/s. That is about the number of a worker's fetches, each of which held a whole window during its round trip.
Four fetches now share one. The effect of that is not measured.

The rule for stolen time has a cost: on a testbed whose host lost 3 to 5%, links of 12 MB/s were not learned at all in one build, and the write p99 was 96 ms against 19. An operator can state the rate.

## Disks

One request per device stays in flight, [as before](bulk-isolation.md). That does not help against a throttle, which serves a burst at full speed and then delays everything.
So a store takes the rate before a stalled bulk request as the capacity, separately for reads and writes. A request counts as at least 32 KiB, which covers a cap on operations.
Each confirmation of the estimate doubles the time until the limit tests it again. A stall counts only above the slowest syncs without bulk work, and the rule for futile limits applies too:
without it, an overloaded host once drove a limit to 1.4 MB/s.

Compactions, snapshots, fetched segments, the scrub and small uncached reads now pass the limit. Prefetches and Pebble's flushes do not, and deletions keep their share of 5% of the time.

## A slow store

A scan's stream that is four times as slow per row as the job's others resumes on another replica. Choosing replicas by their past speed would not suffice, because a short build opens all its streams before it knows any speed.
Scans, runs and fetches then avoid that store for 5 s.

## One host

`rangefill bench --scenario live --rows 100000000` on otherwise idle 32-core AMD EPYC virtual machines, three runs each. The first machine's disk was slower. The guard allows a write p99 of 12 to 15 ms.

| Machine | Variant | Seconds | Write p99, ms | Guard held |
|---|---|---|---|---|
| First | d859ed1e | 25.2, 9.3, 8.0 | 17.7, 11.2, 11.0 | 2 |
| | Requests of 512 KiB | 6.5, 5.4, 5.1 | 14.8, 12.1, 12.2 | 2 |
| | Also no learned rates | 5.5, 5.4, 5.4 | 15.2, 13.5, 12.0 | 3 |
| | Also a quarter of the threads | 5.4, 5.8, 5.5 | 11.4, 12.7, 10.9 | 3 |
| Second | d859ed1e without traffic | 2.2, 2.0, 2.0 | | |
| | Requests of 1 MiB, and runs copied to the page cache outside the disk's slot | 4.1, 3.8, 3.7 | 15.6, 11.4, 11.9 | 1 |
| | Two requests in flight | 3.0, 3.2, 3.3 | 13.9, 15.1, 15.1 | 0 |
| | No limit at the disk | 2.9, 2.8, 2.9 | 60, 84, 93 | 0 |
| Third | **The final limits, 2127b987** | 3.6, 3.8, 3.9 | 10.3, 10.9, 11.3 | 3 |
| | A quarter of the threads | 4.1, 3.8, 4.2 | 11.7, 11.2, 11.3 | 3 |

Four later runs of 41b4661e that [alternated with d859ed1e](../docs/performance.md#this-version-against-d859ed1e) took a median of 4.2 s against 6.2, and **held the guard only twice,** against three times.
The virtual cores waited 0.4 to 6.8 s per run, against 0.4 to 11.5. So the three runs above were favourable.

The one disk that six stores share bounds this build. 2.7 s is not reachable within the guard while it writes 29 bytes per row.

## Capped disks and links

2127b987 on the third machine, with the four cases at once on 8 cores each. The cores waited 28 s for the host's in those 200 s. Disks are capped by cgroups, and the link by `tc`.
The first three cases have 2,000 statements/s.

| Case | Seconds | Write p99, ms (baseline) | Ratio; on d859ed1e |
|---|---|---|---|
| Three disks of 150 MB/s, 60 million rows | 11.3, 6.2, 7.2 | 15.9 (6.9), 10.7 (6.1), 10.1 (6.8) | 1.7; 10 |
| One of six disks at 15 MB/s, 60 million rows | 29.9, 26.0 | 485 (5.7), 163 (4.6) | **35**; 158 |
| One of six links at 100 Mbit/s, 30 million rows | 9.9, 11.3 | 60 (5.1), 29 (6.0) | **4.9**; 24 |
| A scan of cold wide rows with one of three disks at 15 MB/s | 1.9, 1.1, against 1.4, 1.5 | | 1.0 times as long; 5 |

**The slow disk and the slow link still miss 4 times the baseline.** Before the rules against false limits, the slow disk had a p99 of 72 and 42 ms on the busy host.
The suspect is the rule for futile limits: four stalls of a real throttle, for example after unpaced flushes, also remove the limit for 30 s. On the testbed, that rule did remove the limit of one real cap of 50 MB/s, in a build of 27.6 s whose bytes needed 5.4.
Two later builds there with one disk at 15 MB/s kept their limits, and took 13.3 and 17.1 s for bytes that needed 9.9 and 16.6, at a write p99 of 26 (15) and 19 (16).
On the busy host, the slow link had 20 and 13 ms, at ratios of 2.5 and 1.9, with three windows and before the rule for stolen time.

The testbed's defaults are links of 75 MB/s, disks of 150 MB/s and a round trip of 2 ms. Both versions ran at once, on 16 cores each of that machine, with 30 million rows, once per case.
Churn is 20 range changes per second. Every index was verified, and no statement failed.

| Statements/s | d859ed1e: seconds | Write p99, ms (baseline) | 2127b987: seconds | Write p99, ms (baseline) |
|---|---|---|---|---|
| None | 4.6 | | 4.6 | |
| 700 | 18.4 | 46 (12) | 5.8 | 39 (10) |
| 7,000 | 15.3 | 69 (23) | 6.3 | 33 (19) |
| 70% of the capacity: 15,000 and 13,700 | 23.8 | 152 (151), held | 9.4 | 194 (138), held |
| 700, churn | 26.0 | 93 (111), held | 7.1 | 55 (28) |
| 7,000, churn | 19.1 | 110 (66) | 9.5 | 77 (62), held |
| 70%, churn | Not reached | | 19.8 | 938 (310) |
| 700, links that stall for a tenth of the time | Not reached | | 7.2 | 122 (61) |

Builds take 0.3 to 0.5 times as long as before, but the guard holds in only two of seven cases. On the busy host's six cores, the last churn case overloaded both versions: the p99 exceeded 11 s with and without the build,
and 62,387 statements failed in the new version at 4,620 per second, against none in the old one at 4,039.

Single runs of other work on the busy host, with 15 million rows and 500 statements/s, missed the guard too: a backup had a write p99 of 27 ms (12), the drain of a store 26 (12), and three rewrites 673 (50), 63 (12) and 42 (64).
A returning zone, and reads during a scan of cold wide rows, were not measured.

## Earlier releases

### d859ed1e against 23a1ea9f

Three alternating runs on one idle machine. Every statement was served, and every index verified.

| | 23a1ea9f | e82a596e |
|---|---|---|
| `calm` build, s | 2.32, 1.78, 1.91 | 2.04, 2.33, 2.12 |
| `live` build, s | 4.47, 4.69, 4.51 | 5.95, 6.01, 7.45 |
| Write p50 with the index public, ms | 3.50, 3.33, 3.23 | 3.57, 3.75, 3.67 |
| Write p99 during the build, ms | 12.4, 10.6, 10.8 | 10.9, 10.8, 11.4 |
| Runs in which the guard held | 3 of 3 | 3 of 3 |

e82a596e syncs each run before its checkpoint, which alone [costs a fifth](bugs/checkpoint-refers-to-unsynced-runs.md) of the `live` build's time, and writes each log frame twice.

### 23a1ea9f against 3983302

Alternating `live` runs on one machine; [core-yielding](core-yielding.md#result) lists them. Every statement was served.

| Median (range) | 3983302 | 173c28e1 |
|---|---|---|
| Build, s | 6.92 (6.21 to 7.83) | 4.73 (4.24 to 5.35) |
| Read p99, ms; its baseline | 6.3 (5.8 to 7.0); 5.0 | 6.5 (6.0 to 7.7); 5.4 |
| Write p99, ms; its baseline | 16.2 (15.4 to 18.8); 11.8 | 11.4 (10.5 to 13.7); 9.7 |
| Runs in which the guard held | 3 of 4 | 4 of 4 |

Before the statement, the write p99 is about 6 ms. In three alternating runs, `calm` took 2.22 s (2.12 to 2.92) on 3983302 and 1.89 s (1.79 to 2.04) on 173c28e1.
