# The cost of each kind of index

## Problem

Builds had been tuned on integer, text and UUID columns. **Wrong guess: that UUID keys were the worst.** A survey found that an index on any expression took 8 to 17 times the
workers' CPU of the integer index.

All figures are measured unless marked. The Xeon is 10 cores of an Intel Xeon virtual machine whose other cores and disk were busy, running
`rangefill bench --rows 40000000 --ranges 400 --stores 3 --workers 1 --gateways 1`. Its times vary by 50%, and its CPU times by 20%, so variants alternate. The EPYC is a 32-core
AMD EPYC virtual machine on a contended host, running `rangefill bench --rows 100000000`. Every index was verified.

## Result

Idle Xeon, one run per figure, before 6740f11e and at 8b959cf2:

| Index | Before: s; workers' CPU s | After |
|---|---|---|
| Integers | 1.56, 1.61, 2.32; 7.6, 7.8, 9.2 | 1.55, 2.38, 1.96; 6.6, 8.2, 7.3 |
| `--keys text` | 3.99; 22.9 | 3.80; 20.5 |
| `--keys uuid`, 20 million rows | 3.23, 3.34; 13.0, 13.3 | 2.89, 3.25; 11.5, 12.4 |
| `UNIQUE (customer_id, id)` | 2.52; 13.6 | 2.40; 10.7 |
| `((DATE(created_at)))` | 13.04; 83.8 | **1.03; 4.7** |
| `((amount_cents * 2 + status))` | CPU 97, scaled from 12 million rows | 1.69; 8.6 |
| `((LOWER(customer_id)))`, text | CPU 171, scaled likewise | 3.76; 19.6 |
| `(amount_cents DESC, created_at DESC)` | | 1.93; 8.7 |
| Three indexes of integers | | 3.86; 20.1 |

After `--rewrites 2`, a row costs the stores 1.3 us, most of it in Pebble's iterator. That is the largest gap left.
300,000 rows of `--schema freight` take 0.21 s, of which 0.13 are planning. An empty table takes 103, 104 and 114 ms, against 108, 112 and 119 in 3983302 and 30 in MySQL on another machine.

With `--scenario live --write-rate 1500 --read-rate 600`, one run each: integers 3.48 s, text 6.21, and for 20 million rows UUIDs 7.35, `UNIQUE` 6.18 and `DATE` 2.45. The last two ran together on
22 overloaded cores. All five missed the guard, on a host whose other load varied. Verifying the `DATE` index took 29 s, because that uses the interpreter.

## Each change by itself

| Change | Gain |
|---|---|
| Kernels for integer `+`, `-`, `*`, `DATE`, `LOWER` and `UPPER` (ac957af5) | About 2,000 ns per row in a build, to 12-22 in `BenchmarkAppendEntries`. Other expressions reuse their context and buffers, and still take 840 there. |
| Unique entries are parsed only as far as they equal their neighbor (506f5570) | Workers: 13.6 to 12.0 s, one run each |
| Received file data is copied once (251a65c2) | Copies in the gRPC codec: 3.0 to 1.6% of a build's profile |
| Sorted batches stay unencoded (f7b97adf) | Workers: 7.1, 7.3, 8.9 to 6.7, 7.5, 7.6 s. The scan's part of a profile: 32 to 26%. Text, 15 million rows: 8.0, 7.9 to 7.5, 7.2 s. |
| Merge slots of 64 instead of 32 MiB, so half as many files, ranges and ingest checkpoints (082db8d6) | EPYC, ingest: idle 1.13, 1.04 to 0.83 s; `live` 3.73, 4.66 to 3.32, 3.52 s. None on the Xeon. 128 MiB gave 2.69 and 4.03 s. |
| Half the sample per scan subtask (the same commit) | Not measured by itself |
| An empty table gets no subtasks (5ebf5bae) | 92, 67 to 79, 64 ms, each the mean of 30 builds |

**Kernels** are a second implementation of six operations, so they handle only what is plainly equal: no overflow, no NULL integer, no date before 1970, only ASCII. Any other batch goes to
the interpreter, which also serves writes and `index verify`. Pooling the interpreter's call frames would help every function, but a result may refer to its frame.

**The sort.** `BenchmarkEncodeRun`, ns per key, two runs on busy cores:

| Batches | Integers, 2^18 keys | 2^20 | UUIDs, 2^20 | Text, 2^20 |
|---|---|---|---|---|
| Encoded | 74, 76 | 76, 78 | 167, 174 | 213, 207 |
| **Unencoded** | 45, 50 | 52, 50 | 109, 106 | 135, 120 |
| None: one sort of the whole run | 42, 42 | 52, 46 | 139, 136 | 173, 163 |

One sort loses where ties make it read keys at random. **Wrong guess:** a build was expected to gain the same third. It first touches the larger buffers, and in the first three pairs of builds
it gained nothing. Unencoded batches also halve a run, so a job that would have more than 512 runs keeps encoding them.

## UUID keys

An entry takes 20 bytes in a segment against 5.15, and 26 in a run against 5.5. A build that the disk bounds therefore takes four times as long, and **the target of 2.5 is out of reach** while an entry
holds the row's random key. On the EPYC it took 10.2 s, against 2.2 to 3.1 s for integers, and wrote 113 bytes per row at 1.3 to 1.8 GB/s in both phases. In the next run the virtual disk fell to 0.3 GB/s for several seconds, and the build took 20 s.
That probably also explains the earlier ingest of 9.9 s.

Idle builds now defer the syncs of runs too. On the Xeon that gave 2.89 and 2.48 s against 2.89 and 3.25, and 42 instead of 63 bytes read per row. On the EPYC it should keep 3 of 11 GB off the disk (projected).

## A second survey

Idle Xeon, 20 million rows unless stated, one run each, before the changes below:

| Table or index | CPU ns per row: workers; stores | Bytes read per row | What bounds it |
|---|---|---|---|
| Integers | 225; 90 | 9 | |
| `--key-shards 16` | 235; 95 | 11 | |
| Two descending columns | 260; 110 | 9 | |
| `UNIQUE (customer_id, id)` | 275; 90 | 13 | The validation reads the index, in a sixth of the time. |
| Three indexes | 550; 170 | 9 | |
| `--row-bytes 300 --padding-columns 20`, 3 million | 270; 130 | 6 | |
| `--row-bytes 120 --padding-columns 4`, 8 million | 240; 150 | **100** | A row of up to 128 bytes has no copy by column, so the scan reads all of it. |
| `--state inserted`, 3 million | 270; **970** | 0 | Seven tenths of the scan are in Pebble's iterator. Only rows within the retention are affected. |
| `--state aged`, 1.5 million | 350; 180 for the scan alone | | Skipping the deleted records of delta |

| Change | Gain by itself |
|---|---|
| Adjacent unique entries are first compared in one word | Samples in the search for duplicates: 834 to 264, of 4,588 in the worker |
| Kernels for `YEAR`, `MONTH` and `LEFT`, and for NULL integers, of which one had sent its block to the interpreter | Not measured by itself. The other kernels take 26 to 55 ns per row where the interpreter takes 1,050. |
| Text that fits its column skips the engine's conversion | `BenchmarkAppendEntries/expression_interpreted`, best of 30: 796, 680 to 454, 564 ns |

On the idle EPYC at 3f65ca11, with `--scenario live`, one run each:

| Index | Seconds | Plan; scan; ingest; validation | Bytes read; written per row | Guard |
|---|---|---|---|---|
| Integers | 5.82 | 0.32; 2.37; 3.00 | 16; 29 | Held |
| `UNIQUE (customer_id, id)` | 6.28 | 0.38; 2.12; 2.52; 1.19 | 22; 25 | Held |
| `--keys text` | 11.20 | 0.32; 5.35; 5.49 | 31; 52 | Held |
| `--keys uuid` | **41.58** | 0.48; 23.83; 17.14 | 131; 127 | **Missed** |

UUID keys take 7 times as long, where their bytes explain 4. Their runs [exceed](uuid-and-narrow-rows.md#runs-reach-the-disk) the 512 MiB per store and the 15 s for which they stay off the disk, and this host was also contended during that run.

## Not built

| Option | Why |
|---|---|
| One region per column in narrow files | A scan would skip about a third of the bytes, but in more requests, and requests bound a live build. Point reads would need several. |
| An index on an empty table in one schema version | A gateway can take a lease, write and release it between the check and the commit, and etcd cannot compare against a deleted key. A dozen serial commits remain. |
| Claim the next subtask in the last checkpoint's transaction | It would halve the commits in etcd, but [their flushes do not matter](build-roofline.md#syncs), and an empty table has no subtask. |
| Validate only the unique entries in delta | It would save a sixth of a unique build, but the merge's search would become a commit rule, also across checkpoints. |
| A copy by column for rows of 32 to 128 bytes | It needs a new file format and about 9% more space, or [47% in the present one](uuid-and-narrow-rows.md#narrow-rows). Under traffic, this is the largest gap left beside UUIDs (projected). |

## The ETA

Errors here are those of the predicted end, as a share of the whole build, from a fifth of it on. `bench --json` records the ETA in its timeline.

| Build | Before | Cause |
|---|---|---|
| EPYC, idle integers | +137 to +423% at first, then -7 to +42% | The rate counted only the first, smallest subtasks. |
| EPYC, `live` integers; text | -38 to +47%; -36 to -4% | Runs no longer reach the disk, so the ingest takes longer than the scan. |

Claims without a checkpoint now count at the rate of the others, and a scan below 15 s gets the factor for unsynced runs. The EPYC was not measured again.
On the idle Xeon, whose ingest the CPU bounds, that factor is too high: the first sample of 12 builds is off by +2 to +57%, and samples during the ingest by -9 to +14%.
The three `live` builds above were off by up to +42, +62 and +177%, as their rates changed with the host's load.
**The target of 20% is still missed**, above all during the scan, which cannot observe the disks' write rate.

## JSON paths and text

CPU seconds of all nodes for 3 million rows, three builds each, on 5 cores of a shared host. The second column also has other changes, which made the integer build dearer.

| Index | d859ed1e | With the first two changes below |
|---|---|---|
| An integer | 1.0 to 1.3 | 1.4 to 1.6 |
| ASCII text | 1.9 to 2.1 | 2.6 to 2.8 |
| Accented text | 6.1 to 6.3 | 5.5 to 5.8 |
| Chinese text | 6.5 to 6.9 | 4.8 to 5.4 |
| `CAST(document->>'$.customer' AS UNSIGNED)` | 18 to 21 | **2.2 to 2.5** |
| A virtual column of `document->>'$.tag'` | 17 to 19 | **2.1 to 2.2** |

- **Kernels for JSON paths** skip through the stored text, which has no white space, and copy one element. Others convert it for a `CAST`, `JSON_VALUE` or a virtual column, and decline any value that would change or warn.
  A lazy document for the interpreter would have helped queries too, but leaves its 500 ns per row.
- **A table of each character's symbols** replaces two binary searches. **The guess that those searches were the cost was half wrong:** encoding is now a fifth of the worker's profile, and the rest follows the bytes.
  An entry holds non-ASCII text twice, as weights and as the original, so it is 2 to 3 times as long. The ratio to ASCII fell from 3.2 to 2.0, and **1.3 is out of reach** without an encoding of originals as differences.
- **Case bits.** ASCII text of mixed case was stored twice too. `KEY_ENCODING_V3` stores one bit per character: 335 to 195 bytes per entry for 160 characters.

Two aims are still missed. One run each of `--scenario live --rows 50000000` on a 32-core AMD EPYC with one disk, at 787670f4:

| Index | Seconds | Bytes written per row | Write p99, ms (baseline) |
|---|---|---|---|
| Integers | 2.5 | 29 | 14.9 (10.5) |
| `--keys uuid` | **24.8** | 147 | **372** (11.2) |
| Eight indexes of integers, in one scan | 20.5 | 213 | **43.8** (25.8) |

On that machine, two runs of the JSON index took 2.5 and 2.7 s against 0.7 for the integer, and ASCII text 2.7 and 2.8 s against 1.2 to 1.3 for accented text. CPU does not explain either, 5 cores did not reproduce it, and the cause is unknown.
