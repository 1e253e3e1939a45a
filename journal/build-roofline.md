# The floors of a live build

## Problem

Under traffic, 100 million rows took 5.4 s against a target of 2.3 s, and [bulk-isolation](bulk-isolation.md#the-roofline) blamed the bytes and the syncs that reach the disk.
This entry asks how much the pipeline can remove, whatever the pacing. Figures are measured on 10 cores of an Intel Xeon virtual machine whose other cores and disk were busy, unless marked.

## Syncs

`perf record -e block:block_rq_issue,block:block_rq_complete` covered `rangefill bench --scenario live --rows 40000000 --ranges 400 --stores 3 --workers 1 --gateways 1 --write-rate 1500 --read-rate 600`.
The table has the share of time in which the disk served each kind of request, those of other programs included:

| Phase | Bulk reads | Bulk writes | Small writes | Inode writes | Flushes |
|---|---|---|---|---|---|
| Before the build | 2% | 1% | 16% | 5% | 9% |
| Scan | 6% | 0% | 18% | 3% | 11% |
| Ingest | 0% | 25% | 14% | 5% | 11% |

**Wrong guess: that files and syncs count.** A flush takes 30 us, and the logs cause thousands per second. A whole build syncs about 300 segment files and their directories,
and commits about 500 times in etcd. So neither shared directory syncs nor a claim inside the previous checkpoint's transaction was built.

## Bytes

An entry of the benchmark is determined by its row's customer, which has 13.8 bits of entropy, and by a jitter of 22.3 bits. Generated entries took:

| Bits per entry | Customer | Time | Id | Block headers | Total | Entropy |
|---|---|---|---|---|---|---|
| Segment | 0.4 | 29.1 | 10.6 | 0.5 | 40.5, and 41.2 with the block index | 36.1 |
| Run of 800,000 rows, with the segment's code | 1.7 | 28.8 | 10.6 | 1.0 | 42.1, and 44.0 with its own | 37.2 for these entries |

A perfect code would thus save 12%, or about 0.25 s of a paced ingest (projected). A better slope for the id would save 1 bit, and shorter frame headers 2, which needs a new format. Neither was built.
`fallocate` shortened a direct write of 512 KiB from 424 to 410 us.

A UUID entry has 156 bits of entropy and takes 160. Wherever the disk bounds the ingest, it costs 4 times as much as an integer entry.

## Overlapping the phases

Projected for the 32-core host, where one request in flight writes 0.8 GB/s and reads about twice that:

| Design | Seconds | Why it was not built |
|---|---|---|
| Today: plan 0.3, scan 1.0, ingest 1.95 | 3.25 | |
| Scan twice, each time for a part of the index, and ingest the first part during the second scan | 3.35 | The disk reads the table twice. |
| Ingest each half of the table as a layer of its own | 3.0 | Every read of the index would merge the layers, until a compaction writes it all again. |
| The disk never idles | 2.8 | It is the floor. |

**2.3 s is below that floor.** It needs more bytes in flight, which is a matter of pacing, or a second disk.

## CPU

An idle build takes 190 ns per row in the workers, 74 in the stores and 18 in meta. The workers' part is 57 for three sorts with their gathers, 54 for two encodings and two decodings, and about 40 for the transport.
No function but `memmove` exceeds 5%. Encryption, checksums and the kernel's copies of 37 bytes take about 35 ns in both roles together, so with these kernels the floor is about 150 ns.
[Upload connections](upload-connections.md) removed 20.

## Fixed steps

A trace of all requests for an empty table showed about 60 serial round trips, among them 13 commits in etcd and 4 rounds that record a revision on the stores.
None exceeded 5% of the total except the seal, at 12 to 28 ms: it waits for all voters, and the append to the third was deferred. A seal is now sent eagerly, and those of several keyspaces run together.
MySQL's 30 ms need fewer schema versions, which [index-kinds](index-kinds.md#not-built) found unsafe.
