# Vector instructions for the codec and the sort

## Problem

An idle build of 100 million integer rows took 2.4 s and 470 CPU ns per row. In a profile of all processes, half of that was
the workers' sorting and coding, in about twenty loops of 10 to 35 instructions per key. Most of those
instructions were bounds checks and loop overhead. The rest of the profile was transport (30%), files, etcd and the runtime.

Both machines below are AMD EPYC virtual machines with 32 logical cores. "Zen 3" is quiet and has no AVX-512. "Zen 5" had other
load, so only its CPU times mean something, and those vary by about 20%.

## Options

The instruction counts are estimates from the source, per key for scan and ingest together.

| Option | Instructions | Verdict |
|---|---|---|
| As it was | 1,470 | |
| Keys as columns of words from block to segment, in Go | 870 | Not built. It needs a second sorter, merger and run writer, and only for keys of one width. |
| The same with vector loops | 350 | Not built, since the next row gives as much. |
| **Byte strings as before, with vector loops** | 340 | The encoded bytes are unchanged. Point reads, compactions, imports and the tails of text keys use the same loops. |
| The scan only partitions, and the ingest sorts | | Not built. It would move about 27 of the scan's 125 ns (Zen 5) out of the phase that the CPU bounds, or 0.15 s (projected). But an unsorted slice cannot be streamed, split or resumed, so a large partition would need an external sort. |

Go's own vector package needs a `GOEXPERIMENT`, which `go install` does not set. The loops are therefore assembly in
`platform/simd`. Tests compare each with its portable form on inputs that end at an inaccessible page.

## AVX-512, and then AVX2

**Wrong guess: that the development machine was typical.** The first kernels used AVX-512 (53805bc), whose masks remove all
handling of tails. They halved the kernel benchmarks there, and on Zen 3 the workers still took 336 to 342 ns per row.
Commit f5965a7 replaces them with AVX2. `go test ./internal/jobs/sortrun -bench .`, integers, ns per key, Zen 5, alternating:

| | `EncodeRun`, 1 million keys | `MergeIntoSegment`, 128 runs |
|---|---|---|
| Portable | 66, 79, 87 | 53, 66, 66 |
| AVX2, with the radix sort | 37, 39, 40 | 33, 35, 42 |
| **AVX2, with a quicksort in AVX-512 where there is one** | 37, 38, 40 | 28, 32, 34 |
| All in AVX-512: **removed** | 28, 34, 39 | 33, 35, 40 |

The quicksort partitions 8 records at a time and ends in a network of 64 or 128. It takes 3.3 ns per record for 16,384 and 0.9 for 128. It sorts by all 64
bits where three radix passes cover 33, so it leaves fewer ties. In profiles of a build, the three sorts of a key took 14 ns with it and 21 without. AVX2 has no
64-bit minimum and half the lanes, and was estimated to be little faster than the radix sort.

## Each change by itself

| Change | Gain | Measured by |
|---|---|---|
| Vector loops | Workers: 276-288 to 188-204 ns per row | `GODEBUG=cpu.avx2=off` against `cpu.avx512f=off`, on the 8 cores below |
| Of those, a digest that needs only 32-bit products | 7 to 2 ns per row | Profiles, Zen 5 |
| Scanned blocks in pooled buffers | Up to 3 ns of allocation, and most of a worker's garbage | A profile before the change only |
| Prefetching the sources of a merge, and a linear search in them | 8,192 sources: 84-95 to 58-68 ns per key. 2,048: 55-62 to 36-47. 512 and fewer: none. | `MergeIntoSegment`, Zen 5, in its AVX-512 form |
| A Rice code for sorted keys in segments | 5.43 to 5.15 bytes per entry, for about 3 ns | The bytes that a build writes |
| A heap reserve in workers | Scan: 1.04-1.13 to 0.95-1.01 s; 458-470 to 445-452 ns per row | Zen 3, portable loops, alternating |
| Two subtasks per slot instead of three | Plan: 0.17-0.20 to 0.13-0.15 s; 458-470 to 441-448 ns per row; 40 MiB more per worker | The same runs |
| Sampling in requests of 16 ranges | Not measured by itself. It replaced the owner's own division of the sample. | |
| Half as many slots: **dropped** | 442-457 ns per row, probably because that too halves the subtasks | The same runs |
| Scan messages of half the size: **dropped** | None: 460-465 ns per row | The same runs |
| Radix digits of 2 bits less for small groups: **dropped** | None | The kernel benchmarks |

**The Rice code** (`block/gaps.go`). A frame of differences paid for the largest of 127 random gaps, 1.4 bits more than their entropy. Wherever
the next customer began, it paid for the whole range of `created_at`. A gap is now taken modulo the frame's range, which makes such a
step an ordinary gap and needs no list of exceptions. An entry takes 41 bits, and its entropy is 36. Runs do not use the code, because the
bytes that it saves there cost less than it does.

**Wrong guess: that a heap reserve is never touched.** In 2 of about 40 worker processes it was resident, at 600 MiB instead of 430. The runtime
clears a whole allocation if it has used any of its pages before. The reserve is now returned with `madvise`, in gateways too.

## Result

`rangefill bench --rows 100000000` on Zen 3, alternating, all verified. The first and fourth runs of a71987c were disturbed by the host.

| Commit | Build, s | Scan, s | Ingest, s | CPU ns per row |
|---|---|---|---|---|
| a71987c | 3.93, 2.68, 2.39, 3.24, 2.38 | 1.09-2.13 | 1.04-1.90 | 659, 471, 465, 510, 448 |
| 03075fc | 1.92, 1.95, 1.91, 1.89, 1.95 | 0.77-0.82 | 0.93-1.04 | 344, 340, 332, 336, 335 |

Other data, with `--rows 25000000 --ranges 250 --workers 1 --stores 3 --gateways 1` on 8 quiet cores of Zen 5. Seconds, alternating:

| | a71987c | 03075fc |
|---|---|---|
| Default | 2.00, 1.73, 1.66 | 1.43, 1.42, 1.39 |
| `--hot-customer-share 0.4` | 1.50, 1.65, 1.65 | 1.05, 1.23, 1.16 |
| `--index '(amount_cents DESC, status)'` | 1.84, 1.56, 1.59 | 1.06, 1.12, 1.15 |
| `--index '(created_at)'` | 1.29, 1.34, 1.29 | 1.11, 1.05, 0.96 |

## What is left

| Phase | Bound | Floor on Zen 3 (projected), s | Measured, s |
|---|---|---|---|
| Plan | 2,500 small disk reads, and three schema versions | 0.1 | 0.16 |
| Scan | About 200 CPU ns per row. Its 0.9 GB of reads take 0.45 s. | 0.63 | 0.78 |
| Ingest | 3 replicas of 5.15 bytes per row at 1.7 GB/s | 0.91 | 0.96 |

- **Overlapping the phases was rejected.** Two waves over the key space read the table twice, from the disk that bounds the ingest.
  On Zen 5 the scan already takes 0.51 s, at 2 GB/s of reads.
- Transport is now a third of the CPU time. AES-GCM is 7%, and copies, there and in the merges, are 13%. A protocol for files without gRPC would
  save about 15 ns per row (projected).
- An ingest makes about three small disk writes per large one. Alone, the large ones reached 2.5 to 3.0 GB/s on Zen 5, against 2.0 in a build.
- arm64 runs the portable loops.
