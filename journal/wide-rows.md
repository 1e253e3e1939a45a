# Reading only the indexed columns of wide rows

## Problem

The `freight` table has 62 columns and 3.3 KB per row: about 70 encoded bytes of numbers and dates, 210 of short
text, 260 of addresses and instructions, and 2,700 in five long columns. Release 22dcf4d stored all but the long
columns together. A build read 630 bytes per row of a loaded table, and 1,500 to 3,500 after some updates, to use 7.

## Roofline

At 40 TB, each of 300 stores scans 40 million rows from a disk of 150 MB/s. Three minutes allow 675 bytes per row
if nothing else uses the disk. The keys and `(customer_id, created_at)` take 7 bytes, or 2 s. At that size the number
of reads is the limit: a store has 8,000 files of 16 MiB to scan, and each needs its index, three columns and up to two
reads of a patch file. That is 48,000 reads, or 16 s at 3,000 per second (projected).

## Options for base

1. **Column groups** (commit fe731d1, removed in 3f4a242): four regions of packed rows, for fields with a mean size
   of up to 8, 32 and 128 bytes and the rest.
2. **A copy of the narrowest columns** beside whole packed rows, up to a tenth of the bytes.
3. Only contiguous columns: not built. It scans like option 2, but a row takes 62 reads.

Measured on an idle 32-core AMD EPYC host with three stores, three alternating runs. Each ran
`workload init --schema freight --rows 400000` with a retention of 3 s, then four phases of `workload run` of 4 s each, then the
builds. *Cold* means that the stores' files were evicted from the page cache every 0.3 s, and once before a build. Latencies are
p50/p99 in ms, each the median of the runs, with the worst p99 in parentheses. The two options also contain all other
changes since 22dcf4d.

| | 22dcf4d | Column groups | **Copy** |
|---|---|---|---|
| Disk bytes per row, `(customer_id, created_at)` | 1,545-3,497 | 200 | 11-12 |
| Disk bytes per row, `(tracking_number)` | 935-1,527 | 459-461 | 71 |
| Cold whole-row reads, 1,000/s | 2.35/4.71 (5.05) | 1.49/3.26 (3.75) | 1.53/3.13 (3.20) |
| Cold updates, 1,000/s | 3.94/9.74 (9.74) | 3.20/6.41 (6.48) | 3.53/6.35 (6.81) |
| Cached updates, 1,000/s beside 1,000 reads/s | 3.60/7.30 (8.47) | 3.46/7.60 (8.14) | 3.46/7.60 (8.91) |
| The same with mixed writes, half of them inserts | 3.39/10.2 (20.3) | 3.43/7.30 (8.56) | 3.46/8.14 (8.14) |
| KB from disk per cold read | 71 | 35 | 24 |
| Reads per row of an open file, by construction | 2 in sequence | 4 concurrent | 2 concurrent |
| MB of segments for 150,000 rows, one run | 484 | 501 | 534 |

## Decision

The copy. It costs 7% more space than groups, and a scan reads a sixth to an eighteenth of the bytes and decodes nothing.
The comparison flatters it somewhat: the groups held packed rows, and bit-packed columns would have brought the first
group to about 70 bytes (projected), which is still ten times the indexed columns.

- **A short column that is not copied** costs what it did before: 860 bytes per row for `shipper_address`, against 830.
  Keeping that is the reason for the second read of a row. A table of 60 columns of 55 bytes has only its narrowest tenth copied.
- **Packed rows share fewer prefixes than columns do**, so a wide table of highly repetitive text may grow by more than a tenth.
- **Block size.** At 400 GB a store has 25,000 files, and its cache of 128 MiB holds the indexes of about 1,800. Most point reads thus
  fetch an index too. Blocks of 16 KB keep it within one read of 8 KiB. The hash of each block's layout would have
  more than doubled it, so the index now holds the column count, which packs to nothing.
- **The writer encodes narrow blocks first** and converts them in `Finish`, so that the layout follows the whole file and not its
  first rows. A compaction takes 28 us per row (`go test ./internal/store/mvcc -bench CompactWideRows`, busy host).
- **Kernel read-ahead** runs from one column into the next ones. Turning it off, by itself: 38 to 12 bytes per row (64,000 rows, one run).

Narrow files keep their blocks. Sending narrow rows through the general merge of versions cost 70 to 140 ns per scanned row, so
scans bypass it. With that, `-bench 'Get|ScanBlocks|ScanWholeRows'` is within 15% of 22dcf4d either way, on a busy host.

## Delta

Rows cannot leave Pebble before the safe point passes them. Disk bytes per row of
`rangefill bench --schema freight --state inserted --cold-cache`, with the rows still in delta, one run each:

| Change | Rows | Numbers | Text |
|---|---|---|---|
| Fields of up to 8 bytes in the record, two short groups and a long one | 150,000 | 325 | 638 |
| Only numbers in the record; the sample skips blocks | 150,000 | 269 | 636 |
| Also read-ahead in proportion to the bytes read (`CREATE INDEX` after a restart) | 150,000 | 200 | 433 |
| Also three short groups | 200,000 | 189 | 380 |
| The same | 500,000 | | 350 |
| Also a sample of four adjacent rows at a time | 200,000 | 172 | 358 |
| **Also the numbers in a group, which leaves two for short values** (three runs) | 200,000 | 189-194 | 298-308 |

**Wrong guess.** The records take 153 bytes per row, so 325 looked like a poor encoding. But the plan's sample read all of
delta on the leader, and the scan read it again on another replica. The sample now takes the keys with the lowest hashes, and a block
property lets Pebble skip the blocks without one. That alone gained little, because Pebble takes nearby reads
for sequential ones and reads ahead by 64 to 256 KiB. `fincore` showed more than half of each table in the page cache.

A scan of text read 151 bytes of record per row, most of them numbers, and 120 of its group. About 45 more are the build's own runs.
With the numbers in a group, the record holds only the locations of the fields, and an insert writes as many keys as before. A scan of numbers
pays 20 bytes for that group's key. An index on both a number and a text column reads both groups, which has not been measured.

**Another wrong guess.** Storing a date as days instead of microseconds should have saved 15 bytes per row. It saved 3, because
Pebble's compression already shared the repeated dates, so it was not kept.

## Every column

The decision above left one region for all long fields, so an index on `goods_description`, of 160 bytes, read 3,600 per row and took 27 times as long as one on integers.
The aim was at most twice a column's bytes, with a whole row at most a tenth slower. Without copies those conflict: k regions cost k reads per row, and a scan a k-th of the row.

| Option, for `freight` | Reads per row | Copied share | Verdict |
|---|---|---|---|
| Copy everything | 1 | 100% | Not built: twice the disk for the commonest wide table |
| Columns within blocks of 128 KB | 1 of 128 KB | 0 | Not built: 0.85 ms of a 150 MB/s disk per row, and a scan needs a request per 38 rows |
| Copy all but the three widest | 3 | 30% | Not built: the widest is only just half of its region |
| **Regions for the widest, until the copies are a quarter** | 4, concurrent | 21% | Chosen |

The widest field stays in the head if it is half of it, so a table with one document per row still takes one read. A group with one field is contiguous, and the column table reads it in place, with its own keys.
A scan thus never needs the heads, and can combine such a field with copied ones. The row table's format is unchanged; only the trailer's list of the groups' fields needs version 8.

Measured on a 32-core AMD EPYC virtual machine, three alternating runs with 400,000 rows and 1,000 uniform reads/s. The scans are two builds each on 1 million cold rows and disks of 150 MB/s, and include the scrub's reads.

| | d859ed1e | 787670f4 |
|---|---|---|
| Stored bytes per row | 3,535 | 3,860 |
| Whole row, cached: p50; p99, ms | 1.43, 0.90, 1.36; 3.3, 2.0, 3.7 | 1.03, 1.03, 1.21; 2.6, 2.5, 2.9 |
| Whole row, cold | 1.85, 1.55, 1.98; 3.7, 3.5, 4.4 | 1.83, 1.53, 1.96; 3.8, 3.1, 4.1 |
| Disk bytes per row, `goods_description(40)` | 3,600, on another host | 134, 175 |
| The same, `shipper_address`, of 95 bytes | 940 | 202, 108 |
| Time of the former against integers | 27 | 1.9 |

**The costs.** A cold row takes 4 requests instead of 2, which matters on a disk that is limited by requests; this one was not. Rows of many short columns are copied entirely, which doubles them if they do not compress.
A cap on the copies would instead miss the aim for exactly those tables. The long fields of delta and of patch files still share one group, and add up to a tenth of a row to a scan.
