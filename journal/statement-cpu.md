# CPU time per statement

## Problem

A statement of the live benchmark cost about 940 us over all nodes in 3983302. The target was 0.6 times that, with no slower median.
**It is missed: on a quiet host, the cost is unchanged.**

Figures are measured unless marked projected. They use the cluster and traffic of `ROWS=2000000 RATE=4000 test/scale/statement-cost.sh`, with
one worker, on 10 cores of a 32-core Intel Xeon virtual machine. Each is the median of five or six 1 s windows after 8 s of warm-up.
Other work shared the disk and the host, so CPU time repeats within about 3%, and latency only within a factor of two.

## The floor

A separate program that only reproduces a statement's TLS messages and log syncs, with one epoll loop per process, used 356 and 332 us
(stores 229 and 216, gateways 78 and 73, meta 48 and 42). Without any timestamp or read confirmation it used 291 and 255.
Those runs had 22 busy cores. So the target leaves 220 us for SQL, transactions, Raft and Pebble, which took 580.

## Where the time goes

`perf record -g` at 5,000 statements/s. Shares of one role overlap.

| Role | Shares |
|---|---|
| Stores | System calls 22%, replication core and Raft 21%, applies 22%, allocation 8%, reads 8% |
| Gateways | System calls 25%, Go's scheduler 10%, allocation 7% |
| Meta | System calls 37%, Go's scheduler and monitor 16%; about a quarter is etcd and gRPC, whatever the traffic |

No function of a store has more than 4% by itself. A saturated cluster needs only about 490 us per statement. Batching
of system calls cannot explain all of that. It suggested that ordinary code is slow when it runs for microseconds per wakeup, with cold caches and TLBs.

The profiles of 3983302 have the same shares. Schema-lease references are 0.5% of a gateway, and the first two rows below show no regression.

## Changes

Three alternating runs, in us. Each row includes the one above.

| Variant | Stores | Gateways | Meta | Total | Read p50; write p50 (ms) |
|---|---|---|---|---|---|
| 3983302 | 519, 520, 510 | 300, 298, 284 | 110, 110, 108 | 937, 936, 902 | 0.48, 0.83, 0.45; 1.61, 4.14, 1.44 |
| 1c8f7fb8 | 532, 535, 542 | 282, 294, 282 | 92, 95, 97 | 910, 928, 920 | 1.18, 0.52, 0.61; 3.50, 1.83, 1.87 |
| Write summary, and fewer calls of `HasReady` | 524, 528, 524 | 292, 284, 281 | 96, 95, 96 | 910, 911, 909 | 1.00, 0.52, 0.64; 2.87, 1.64, 1.91 |
| Huge pages | 478, 485, 452 | 246, 262, 244 | 88, 94, 84 | 817, 846, 805 | 0.73, 0.76, 0.42; 2.30, 2.92, 1.27 |

**Huge pages** (0337b0f0) saved 10% here, but bb933eb3 removed them after [the runs on a quiet host](#on-a-quiet-host). Where transparent huge pages are set to `madvise`, Go gets none, and the executable's
90 MB of code and tables depend on how its file was written. Under nested paging, a TLB miss walks two page tables.
An [earlier trial](store-event-loop.md) covered only the heap, on AMD, and found nothing. Code and heap were not measured apart here.

`MADV_HUGEPAGE` on everything saved 12% and 14% (890 to 781, 921 to 793), but gave a store 118 MB of huge pages, whatever it had touched. So
that commit used `MADV_COLLAPSE` instead: only in a busy process, only on extents that are half resident, and only far below its
memory limit. An access waits while its extent is copied, so a pass ended after 30 ms.

**The write summary** (8e21fac0) was removed in 04a85bea. Each range kept its locks, and 128 hashed upper bounds of its keys' newest versions, so
that a prewrite of an index entry and the commit of a lock needed no seek. Wrong guess: seeks were 7% of a store, so it would save
most of that. It saved 2% of a store. Probably the following insert now takes the cache misses in the memtable, and an update of a cold row compares with
an old timestamp, which no bound excludes. That does not justify a second copy of the state that decides conflicts.
It may pay once delta has several levels, which these short runs never reached.

**`HasReady`** allocates, and was 0.8% of a store. A replica now calls it only after Raft has had input. That is below the noise.

## On a quiet host

A 32-core AMD EPYC virtual machine that ran nothing else, with 5 million rows, 4 workers and 7,000 statements/s. Two series of three
alternating runs, each the median of eight 1 s windows after 10 s.

| | 3983302 | e1fa92c6, huge pages | 3983302 | **bb933eb3**, without them |
|---|---|---|---|---|
| CPU time (us) | 956, 911, 945 | 940, 932, 887 | 949, 861, 939 | 935, 940, 960 |
| Read p50 (ms) | 1.35, 1.21, 1.33 | 1.33, 1.30, 1.20 | 1.30, 1.17, 1.33 | 1.37, 1.29, 1.32 |
| Write p50 | 4.55, 4.20, 4.51 | 4.16, 3.96, 3.71 | 4.53, 4.00, 4.64 | 4.16, 4.04, 4.14 |
| Read p99 | 4.2, 4.3, 4.5 | 6.9, 10.5, 5.5 | 4.2, 4.0, 4.1 | 4.4, 4.4, 4.4 |
| Write p99 | 10.6, 10.5, 10.8 | 16.9, 20.2, 14.4 | 10.2, 9.6, 10.4 | 10.5, 10.1, 9.6 |

Wrong guess: that a gain on one kind of virtual machine holds on another. Here huge pages saved nothing, and raised both p99s by 60%, which the
noise of the shared host would have hidden. They shorten page walks far less if the host backs the guest with small pages, and a collapse may then
wait for 512 faults in the host. Neither was verified, nor whether the p99 recovers once the heap has stopped growing.

## Switches that did not pay

One cluster, with the switch changing every second, six windows each. The latencies drift with the disk.

| Switch | Stores | Gateways | Meta | Context switches | Read p50, write p50 (ms) | Why not |
|---|---|---|---|---|---|---|
| None | 554 | 277 | 95 | 15.1 | 0.64, 1.94 | |
| One thread per gateway | 566 | 218 | 100 | 12.2 | 0.76, 2.24 | Slower, and the p99 rose by half. |
| `epoll_wait` as a raw call for 2 ms | 539 | 282 | 91 | 13.4 | 0.68, 2.02 | Within the noise, and it holds a processor. |
| A deferral of 20 ms instead of 4 | 544 | 290 | 94 | 14.9 | 0.65, 1.83 | No gain. |
| Lazy frames wait 25 ms instead of 2 | 548 | 275 | 98 | 15.9 | 0.52, 1.52 | No gain. |
| No conflict check for index entries (unsafe) | 531 | 283 | 95 | 15.6 | 0.60, 1.71 | It only bounds the gain from those seeks. |
| The urgent follower is the lowest store id | 523 | 288 | 94 | 16.2 | 0.50, 1.44 | It loads a few stores, and ignores which follower is slow. |

Profile-guided optimization gave 838 and 989 us against 890 and 921, and in the last two later pairs, with huge pages, 709 and 643 against 712 and 710. That decides nothing. It needs a second compilation of
all dependencies, which took 6 CPU-minutes.

Wrong guess: that commit notifications and their replies were still sent. [They were not](raft-coalescing.md), and messages and syncs
were already batched across ranges. At these rates a batch has about one element, and only a delay would enlarge it.

## A second attempt

Switches alternated within one cluster on the quiet AMD host, with 2 million rows, the index public, parallel commits and 7,000 statements/s. Each figure is one cluster's median window. Clusters that
should be equal differ by about 5%.

| Change by itself; three windows of 0.8 s | CPU time (us) | Write p50 (ms) | Verdict |
|---|---|---|---|
| None | 1,041, 989 | 3.47, 3.56 | |
| No index entries at all | 808, 781 | 2.63, 2.42 | Even free entries would not reach 0.6x. |
| [Entries shipped after the answer](indexed-writes.md#entries-without-a-raft-round-before-the-answer) | 848, 843 | 2.70, 2.74 | Unsafe for a public index |
| Point reads without a timestamp | 999, 1,005 | 3.26, 3.66 | Reads gain 0.2 ms. Unsafe: only the timestamp proves the schema lease without a clock. |
| The lazy follower gets one merged append per 24 ms | 982, 976 | 3.48, 3.33 | It would replace a slow follower later, and lose more elections. |
| One thread per gateway | 906, 971 | 3.51, 3.91 | That thread is 85% busy. |
| All applies and reads on workers | 1,136, 1,126 | 3.86, 3.88 | Worse |
| Profile-guided optimization, in separate clusters | 1,009, 922 | 3.52, 3.16 | 3% and 7%. Testing that binary would take 7 more CPU-minutes, so 2c9694aa was reverted. |

On the Intel host, delaying a store's polls to 300 and 600 us apart saved 2% and 6%, and raised the read p50 by 15% and 44%. Yielding before a gateway's socket write cost 2%, and applying commits in groups of eight saved 1 to 2%.

| Each row adds to the one above; seven windows of 0.6 s | CPU time (us) | Write p50 (ms) | Read p50 |
|---|---|---|---|
| **None, which is what was kept** | 934, 933, 962 | 2.96, 2.96, 2.93 | 1.37, 1.37, 1.34 |
| [Open batches](open-batches.md) (57838c51) | 936, 926, 992 | 2.82, 2.96, 3.00 | 1.31, 1.33, 1.36 |
| [Precise timers](go-runtime.md#the-monitor-thread) (af634b29) | 998, 960, 1,009 | 2.92, 2.74, 2.82 | 1.32, 1.23, 1.29 |
| A busy poller's waits as raw calls (8d64bf32) | 947, 965, 1,042 | 2.76, 2.90, 2.74 | 1.28, 1.33, 1.24 |

I had landed all three after gains of about 5% each in latency on the busy host. That repeated the mistake of the huge pages.

## Removing whole steps

a12b3273 has one switch per letter, and the next commit removes them. They alternated in random order on the quiet AMD host, with the same traffic. Each figure is the median of five windows of 0.45 s in one of three clusters.
Differences below 3% are noise. A *bound* omits a step unsafely, and so shows the most that a design could gain; that design was not built.

| Switch, by itself | CPU time (us) | Read p50 (ms) | Write p50 (ms) | Verdict |
|---|---|---|---|---|
| None | 939, 940, 960 | 1.42, 1.44, 1.46 | 3.12, 3.08, 3.28 | |
| a: the lazy follower's appends merge for 24 ms, unless the commit is late | 930, 908, 945 | 1.49, 1.40, 1.41 | 3.19, 3.15, 3.37 | 2%, for a follower that is further behind in a failover |
| b: a busy poller waits in raw calls | 908, 901, 955 | 1.43, 1.42, 1.51 | 3.01, 3.05, 3.40 | 3%, and it holds a processor |
| c: a timestamp request waits for three callers or 1 ms | 934, 893, 920 | 1.53, 1.46, 1.55 | 3.21, 3.21, 3.26 | 3%, and slower |
| d: bound for an oracle under a lease | 891, 880, 927 | 1.30, 1.21, 1.41 | 2.89, 2.72, 3.19 | 5%; it needs a clock |
| e: bound for reads under a range lease | 930, 880, 930 | 1.26, 1.25, 1.32 | 2.97, 3.02, 3.31 | 3% |
| f: an update reads its row twice | 977, 944, 990 | 1.32, 1.45, 1.48 | 3.18, 3.44, 3.64 | So evaluating it at the leader would save about 3% (projected). |
| g: one thread per gateway | 857, 897, 866 | 1.43, 1.31, 1.39 | 3.05, 2.89, 3.44 | 8%, but that thread is 80% busy. Not measured during a build. |
| h: bound for a staged row's commit without an answer | 963, 913, 952 | 1.37, 1.36, 1.37 | 3.04, 2.96, 3.06 | No gain |
| i: both followers are urgent | 984, 940, 967 | 1.48, 1.41, 1.58 | 3.15, 2.92, 3.26 | No faster |
| k: polls are 0.7 ms apart | 773, 736, 782 | 1.98, 1.88, 1.98 | 5.03, 4.92, 5.11 | 19%, for 60% more write latency |
| l: bound for locks without markers | 906, 917, 906 | 1.41, 1.39, 1.41 | 3.00, 3.07, 3.04 | 4% |
| t: always two threads per gateway | 913, 909, 923 | 1.46, 1.40, 1.47 | 3.07, 3.13, 3.39 | The gateways' own time fell by 2%. |
| a, b, c, g | 832, 812, 825 | 1.67, 1.50, 1.61 | 3.40, 3.01, 3.39 | 0.87x |
| a, b, c, g, k | 752, 690, 722 | 1.97, 1.81, 1.90 | 5.22, 4.75, 5.00 | 0.76x, and slower than 3983302 |
| a, b, g and all bounds | 793, 779, 824 | 1.10, 0.99, 1.13 | 2.75, 2.49, 2.86 | 0.84x |

**No combination reaches 0.6x, not even an unsafe one.** None was kept. The most promising is g, with a controller that adds the second thread in time.
On the Intel host with its data in memory, a statement at this rate made 9.6 socket writes and 1.5 log writes.

In three later alternating runs on the AMD host, 3983302 took 932, 930 and 983 us, and the code of 78df4c2f 1,080, 987 and 947, of which the first had a contended host.

## The regression with many stores

On [60 stores](thousand-stores.md#a-build-over-a-million-ranges), a statement costs the stores 12 to 21% more than in 3983302. **That is still open.** One differential profile gave suspects, and none is confirmed.

Clusters of 3983302 and 5b0e5411 ran side by side, each with 30 stores, 2 gateways, 2 million rows in 500 ranges, the index public and its data in memory. `perf record -e cpu-clock -F 999 -g` sampled the stores
during `workload run --rate 700 --duration 15s`. The 32-core virtual machine had no instruction counter and a load average of 90, and the write p50 was 2.8 and 4.3 s. Idle costs and timeouts therefore weigh more than on a quiet host.

| Samples, one run; rows overlap | 3983302 | 5b0e5411 |
|---|---|---|
| All | 39,114 | 43,062 |
| Go's monitor thread | 8,055 | 8,903 |
| Writes of frames | 4,295 | 5,092 |
| Those of the standby goroutine, which runs the ticks | 630 | 981 |
| Those that echo a [port check](bugs/store-with-blocked-port-leads.md) | 382 | 316 |
| The timer of lazy resolves | 437 | 681 |
| The monitor of packet loss | 0 | 347 |
| The expiry of row locks, with its pings | 66 | 198 |
| Loading a Raft state machine | 15 | 144 |

No single function explains the difference. The main suspect, from the code, is the parallel commit: a staged row in a range with few writes needs a second log entry for its resolve.
The range usually quiesces between the two, so it also announces its commit index twice.

Four changes were built together, and are not in the history:

| Change | What it costs |
|---|---|
| A leader quiesces only after three idle ticks. | Followers apply the last entry 300 ms later. |
| A port check waits for 16 batches, or for 1 s. | Stores with little traffic detect a blocked port up to 750 ms later. |
| A socket's TCP counters are read only after 16 writes. | Packet loss on a quiet connection counts later. |
| A gateway does not ping for a deferred resolve during its first 150 ms. | Without other requests, it suspects that store 150 ms later. |

Their only comparison had three clusters of 24 stores side by side, at 400 statements/s and a load average of up to 345. The first two windows of 8 s served as little as 77%. In the third, which served all, the stores took
2,285 us per statement in 3983302, 2,450 in 5b0e5411 and 2,569 with the changes, with 76, 77 and 79 context switches. That shows no gain, and such a host decides nothing.
The next step is to turn staging off in one binary on a quiet host with 60 stores, which tests the main suspect by itself.

## What remains

Projected from the profiles, local changes are each worth about 1% of the total or less: Pebble's snapshot per read, Raft's clone of
each entry, the gateway's reads of empty sockets, the `eventfd` read per sync.
Wrong guess: that entries without a Raft round and reads without a timestamp would reach the target. Together they would give about 0.8x (projected).

## Hot rows

`workload run --rate 6000 --duration 6s --updates-only --read-share 0 --connections 32` on a table of one row, with huge pages and both clusters side by
side on 22 busy cores. Both served the whole rate, so this does not compare their limits. The p50 was 3.50, 2.28 and 4.14 ms, against 4.02, 2.70 and 4.53 for 3983302.
