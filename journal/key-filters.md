# Key filters, and more runs in memory

## Problem

Under traffic, UUID keys took 7 times as long as integers. [Two causes](uuid-and-narrow-rows.md#uuid-keys) were avoidable: every insert read a block on each replica
to find no duplicate, and the runs reached the disk.

## The filter (c63bead2)

A file of rows whose keys encode to at least 4 bytes each gets a Bloom filter of 10.7 bits per key. Files of dense keys and of index entries stay byte for byte as they were.
Only a lookup of no field consults it, which is the check of an insert.

| Where it lives | Verdict |
|---|---|
| With the block index, in the store's cache | Not built. The 128 MiB would hold 100 million rows, and a miss would read a whole filter. |
| Computed from the keys after some misses | Not built. It needs no new format, but reads every file again after each restart. |
| **In buckets of 64 bytes, read through the page cache** | One system call per check. A miss loads 64 KiB, which covers 49,000 keys where a block covers 512. |

### Safety

A false negative would admit a duplicate primary key on one replica. A filter is a function of one immutable file, so no clock, pause, retry or loss enters the argument.

- It is computed from the file's encoded blocks, not from the writer's input.
- Each bucket has a CRC-32C that is seeded with its index. A damaged, zeroed or displaced bucket is a damaged file, as a block would be.
- It answers only for its file. Delta and the patch file are searched before, as always. Replicas with and without a filter therefore decide alike.
- A test freezes the hash. Until an upgrade is finalized, no file has a filter.

The tests of the packages `segment` and `mvcc` cover these. The simulation does not, because its keys are dense.

### Result

Measured once each on 22 busy cores of a Xeon, with 3 stores: `rangefill workload init --keys uuid --rows 15000000 --ranges 150`, and the second of two
`rangefill workload run --rate 1000 --read-share 0 --inserts-only --duration 5s`.

| | Stores' disk reads, of which the scrub may take 250 MB | Stores' CPU s | Insert p50; p99, ms |
|---|---|---|---|
| Without a filter | 513 MB | 4.7 | 4.1; 12.1 |
| With it | 271 MB | 3.8 | 3.2; 8.6 |

The live build of [the earlier entry](uuid-and-narrow-rows.md#uuid-keys), with 12 million rows, took 10.16, 4.51 and 4.47 s with filters, alternating with 5.17, 4.75 and 5.37 s without.

## Runs (e49083f7)

A store now defers the syncs of 1 GiB of runs for 25 s, instead of 512 MiB for 15 s. Linux by default writes dirty pages after 30 s.

`rangefill bench --scenario live --rows 100000000 --baseline-duration 2s`, measured once each on a 32-core AMD EPYC virtual machine. Every index was verified.

| Keys | Seconds | Scan | Ingest | Write p99; baseline, ms |
|---|---|---|---|---|
| Integers | 4.89 | 1.85 | 2.70 | 10.7; 8.5 |
| UUIDs, with neither change | 31.33 | 8.71 | 21.98 | 32; 14.1 |
| UUIDs, with both | 28.49 | 19.55 | **8.45** | 101; 9.7 |

**The target of 2.5x is missed at 5.8x, and so is the guard.** The ingest now takes 3.1 times that of integers, for 3.9 times the bytes.
The slower scan is **unexplained**. The host withheld 53 core seconds during that run and the one of integers, against 19 during the other, and an earlier build without either change had scanned for 23.8 s.
But one run cannot clear the changes, and the slowest small build had filters too. The larger limits were not timed by themselves, and text keys not again.
