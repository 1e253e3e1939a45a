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
compression and pack their last 8 bytes, which are usually the primary key.

Columns carry their own checksums. A store therefore answers a projection scan by copying columns
out of the file without decoding them, and the worker verifies the checksum that the writer made.

## Costs

- A point read decodes a whole block of 512 rows: 8.7 us (`go test ./internal/segment -bench Get`).
  That is small beside the RPC that carries it.
- Hexadecimal UUID keys get no gain beyond their shared prefix: 36 bytes per entry.

## Bug found

The test that flips each byte of a file found one undetected position: the row count of a block's
out-of-line part was parsed and never compared. It could not have produced a wrong row, and is now
checked.
