# One bit-packed block format for base, scans and runs

## Problem

Each index entry crosses the network seven times (one scan, two run copies, one run read, three
segment copies) and reaches a disk five times. The development host writes 2 GB/s with `O_DIRECT`
(8 `dd` writers, 256 MiB each, with fsync). Ten times PostgreSQL's speed is about 25 million rows/s,
which leaves 80 bytes per row on disk, or 16 bytes per copy, with the disk fully busy. A raw entry
on `(customer_id, created_at)` has 28 bytes. So bytes had to come down before CPU mattered.

## Options

One million sorted entries, Zipf customers, rising `created_at` with 5 s of jitter.

| Encoding | Bytes per entry |
|---|---|
| Raw | 28 |
| S2 (Snappy family) over 4,096 raw entries | 15.8 |
| Bit-packed windows, in a run (entries from one million adjacent rows) | 6.2 |
| Bit-packed windows, in a segment (entries from the whole 100-million-row table) | 7.4-7.7 |

## Decision

A column of equal-width values stores the bytes that never vary once. Runs of varying bytes become
integers, packed in frames of 128 as offsets from a minimum or as differences, whichever is
narrower. The codec knows no schema: the high bytes of integers rarely vary, so the runs align with
the columns by themselves, even after a one-byte NULL marker. Values of unequal width use prefix
compression and pack their tails, which are usually fixed-width key parts and the primary key.

Columns carry their own checksums. A store therefore answers a projection scan by copying columns
out of the file without decoding them, and the worker verifies the checksum that the writer made. A segment's
index adds a hash of each block's column lengths, because fuzzing found a damaged header that moved an intact column.

## Fewer bytes

A byte of an entry is sent six times and written five times, and the disk limits a build under load.
Bytes per entry of `go test ./internal/jobs/sortrun -bench .`, in a run of one million entries and
in a segment of two million from 128 runs:

| Encoding | Integers | Email addresses | UUIDs |
|---|---|---|---|
| Before commit 1c04a86: a tail is 8 bytes | 6.3, 7.7 | 15.3, 15.1 | 53.2, 51.4 |
| A tail of up to 64 bytes, chosen from 16 sampled values | 6.3, 7.7 | 12.2, 12.7 | 43.2, 41.7 |
| That, and integers as offsets from a line | 5.5, 6.3 | 11.3, 11.3 | 43.2, 41.7 |
| That tail, and 4 bits per symbol of a 16-symbol alphabet | 6.3, 7.7 | 12.1, 12.7 | 29.8, 28.3 |
| **All three** | 5.5, 6.3 | 11.3, 11.3 | 29.8, 28.3 |

In a whole build of 25 million rows, by `/proc/diskstats` and the loopback counter, the bytes per row written
fell from 30.7 to 27.0, 53.8 to 42.6 and 244 to 125, and those sent from 41.7 to 37.3, 101 to 86 and 389 to 204.

- **Tails.** The marker that follows the primary key of a collated entry had shifted the 8-byte tail off
  the id, and `created_at` was stored as text would be.
- **Lines.** An auto-increment id is nearly a linear function of `created_at`, so a frame may store its
  distance from a line over the preceding integer. The benchmark's rows arrive at a constant rate. A real
  table's rate varies, so it will gain less, and without a correlation nothing is gained or lost.
- **Alphabets** are taken from the data, so they cover both letter cases, digits and collation ranks.
- **Not built:** exceptions for the negative differences at a change of customer (0.1 to 0.3 bytes, projected),
  and Huffman coding, whose table would probably cost too much for a block of 256 entries.

**Wrong guess.** Packing took 7 ns per integer, and mispredicted branches were the suspect. The
disassembly showed conditional moves, but with every variable of the inlined loops on the stack. Each
loop is now a function with `//go:noinline`, and a frame chooses its mode from 8 samples.

## Costs

- A point read decodes a column of 512 hexadecimal values of 32 bytes in 6 to 10 us instead of 1.5
  (`go test ./internal/encoding/block -bench .`, on a busy host). A block has at most 64 KiB, which bounds that.
- A point read decodes a whole block of 512 rows: 8.7 us (`go test ./internal/encoding/segment -bench Get`).
  That is small beside the RPC that carries it.

## Bug found

The test that flips each byte of a file found one undetected position: the row count of a block's
out-of-line part was parsed and never compared. It could not have produced a wrong row, and is now
checked.
