# Sorting by distinguishing bits, and merging by sorting

## Problem

Sort and merge are the only steps of a build that do more than constant work per entry. Keys are
arbitrary byte strings, but most of their bits never differ: the keyspace prefix, the high bytes of
integers, the top bits of ASCII.

## Sort

One million 28-byte entries, one core of a shared host, ns per entry.

| Method | Cost |
|---|---|
| `slices.SortFunc` over indexes with `bytes.Compare` | 676 |
| Radix sort of 8-byte records (the order only) | 59 |
| The same, plus gathering, checksumming and encoding the run | 158-167 |
| The same with the prefetch loop | 108-112 |

A record holds the key's index and the first 33 or more bits in which the keys of the group differ.
Ties are sorted again by the following bits. One code path serves integers, text and UUIDs, and the
least-significant-digit passes do not care that one customer owns 40% of the rows.

**Wrong guess.** The estimate for the whole step was 50 ns. The gather took 40% of the profile, and
the first suspect was TLB misses under nested paging. A C test with and without huge pages measured
16 ns per random access in both cases, so it is plain memory latency. What helped was a separate,
very short loop that touches 256 keys before they are copied, so that the misses overlap. Text keys
went from 470-600 ns to 330-450 ns with it.

## Merge

Two million entries, ns per entry.

| Sources | Binary heap, merge only | Batch sort, with decoding, checksum and segment encoding |
|---|---|---|
| 8 | 78 | 85 |
| 128 | 162 | 80 |
| 2,048 | 414 | 228 |

No source has an unread key below the smallest last key of the decoded blocks. The merger takes the
keys up to that bound from every source and radix-sorts about 8,000 of them inside the L2 cache. It
reuses the sorter, so there is no loser tree to maintain. At 2,048 sources the decoded blocks
(57 MB) no longer fit in any cache, which is the remaining growth.

Commands: `go test ./internal/jobs/sortrun -bench .`; the comparison sort and the heap were
throwaway benchmarks over the same generator.

## Sorting a run in batches

A profile of all processes (`perf record -a -g`) showed what the kernel benchmarks hide: 14% of all
samples were page faults. A scan held 51 bytes per entry, a worker touched 800 MB in a build of 3 s,
and the gather read 20 MB at random, which also evicts the foreground's cache.

The figures below are from an 8-core AMD EPYC virtual machine, whose speed varies by 15% between runs.
"The build" is `rangefill bench --rows 25000000 --ranges 250 --workers 1 --stores 3`, always verified.

**Wrong guess: huge pages.** Touching 256 MiB cost 0.6 to 0.7 ns per byte with small pages, 0.5 with
`MADV_POPULATE_WRITE` and 3.6 to 3.8 with `MADV_HUGEPAGE`. The guest reports free huge pages to its
host, so the likely cause is that the host faults each of them in again. Only less memory helps.

| Option | Verdict |
|---|---|
| The scan only partitions, and the merge sorts | Not built. It moves the large sort to the merge, and a partition could no longer be streamed or checkpointed. |
| The run keeps its batches unmerged | Not built. 6,700 sources of 50 keys each at 100 million rows, and it does not scale. |
| One flat sort per run | In use until commit ed379f7. Measured below with the later radix sort and codec. |
| **Sort and encode batches of 768 KiB, and merge them into the run** | A third sort per key, but all three run in the L2 cache. |

| Alternating runs | `BenchmarkEncodeRun`, ns per key, 8 copies at once | The build, CPU ns per row | Worker, MiB |
|---|---|---|---|
| Flat | Integers 120-134, text 377-411 | 626, 635, 534, 542 | 846-873 |
| Batches | Integers 143-151, text 380-441 | 541, 530, 548, 562 | 338-348 |

So the extra merge costs about what the page faults did, and the gain is memory and cache. An entry
takes about 15 bytes instead of 51, so a slot also holds a run three times as large. Batches of 384
and 1,536 KiB were no different beyond the noise. The prefetch loop is gone: the radix sort now reads
keys through one array of offsets, for every key length, in loops short enough to overlap their misses.

## Each step

CPU ns per row of the build. The first rows are consecutive pairs of runs, not alternating ones.

| Step | Before | After |
|---|---|---|
| Batches and the new radix sort (ed379f7) | 1,012, 907 | 813, 788 |
| Block codec (1c04a86, [column-blocks](column-blocks.md)) | 813, 788 | 625, 664 |
| Padded vectors, whose short keys are copied in two moves; alternating | 745, 696, 688 | 716, 586, 679 |
| File messages of 252 KiB instead of 1 MiB, and 4 MiB instead of 16 of buffered scan; alternating | 716, 586, 679 | 592, 643, 568 |

Smaller steps are below the noise of the build. Mean ns per key of six alternating runs of 8 copies:

| Step, cumulative | `BenchmarkEncodeRun` | `BenchmarkMergeIntoSegment`, 128 runs |
|---|---|---|
| Before | 145 | 100 |
| The encoder compares 32 bytes per iteration | 137 | 94 |
| A round is sorted from the prefix that its keys share with its bound | 131 | 93 |
| One pass counts all three digits | 133 | 89 |
| The segment writer's order check by words: 35 lines, **dropped** | 129 | 89 |

Not sorting a round with one source gained 0 to 7% of a merge. `GOAMD64=v3` made the kernels 13% faster
and the build no faster (486, 504, 488 against 528, 498, 479), so it is not required. Removing all bounds
checks would give the kernels 15%.

## What is left

The total, alternating with commit f2cd0e5. It includes other changes to the transport and the planner.

| Keys | Bytes | Before: seconds; ns per row | After: seconds; ns per row | ns per key byte | Worker MiB, before and after |
|---|---|---|---|---|---|
| Integers | 28 | 4.24, 3.61, 3.17; 952, 866, 768 | 2.28, 2.01, 1.90; 528, 498, 479 | 18 | 868, 371 |
| `--keys text` | 50 | 7.02, 7.15, 7.04; 1,851, 1,886, 1,928 | 4.75, 4.28, 4.42; 1,284, 1,182, 1,227 | 24 | 878, 642 |
| `--keys uuid` | 88 | 15.0, 14.2, 14.3; 3,944, 3,880, 3,916 | 7.04, 7.07, 7.50; 1,991, 2,016, 2,147 | 23 | 993, 874 |

Half of the integer build is the workers' sorting and coding, in about twenty loops of 2 to 7% of that each.
Sockets, TLS and gRPC's copies take a fifth, and etcd a tenth. Sorting the packed integers without
forming keys might save another 70 ns (projected), at the price of a second code path.
