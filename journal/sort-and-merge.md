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

A record holds the key's index and the first 33 to 44 bits in which the keys of the group differ.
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

Commands: `go test ./internal/backfill/sortrun -bench .`; the comparison sort and the heap were
throwaway benchmarks over the same generator.
