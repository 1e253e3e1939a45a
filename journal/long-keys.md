# The cost of text and UUID keys

## Problem

A row took three times the CPU of an integer row with an email address in its key, and five times with UUIDs.
`perf record` over all processes showed no single cause. `memmove` led with 12%, and the rest grew with the bytes of
an entry: every key is sorted, encoded and decoded three times, and encrypted once per copy.

## Changes

| Change | Commit | Gain by itself |
|---|---|---|
| Copy short values in two moves, and hash a key of 16 to 32 bytes inline | 3e03b93 | `BenchmarkEncodeRun`, best of 40 on a busy host, ns per key: integers 67 to 66, text 169 to 164 |
| Pack two narrow integers per store | | 66 to 61, and 164 to 157 |
| A frame stores a repeated wide integer once | e744c73 | Not measured alone. Without it, the next change would store 16 bytes of customer in every entry. |
| A UUID takes 17 bytes in a key | 49ea2e9 | An entry has 48 bytes instead of 88, and all have one length. Measured only with the others. |
| The order check subtracts words; fetches reuse their message | | Not measured |

`rangefill bench` on an otherwise idle 32-core AMD EPYC virtual machine, alternating between 4c1a2dc and 49ea2e9. That
includes [one run copy](run-copies.md), and not the two rows without a commit.

| Keys | Before: seconds; CPU ns per row | After |
|---|---|---|
| Integers, 100 million rows | 3.67, 2.96, 2.60; 668, 524, 504 | 2.88, 2.61, 2.61; 513, 482, 476 |
| `--keys text`, 40 million | 3.36, 3.05, 2.80; 1,605, 1,507, 1,457 | 3.02, 2.66, 2.40; 1,442, 1,373, 1,302 |
| `--keys uuid`, 25 million | 3.43, 3.18, 3.25; 2,594, 2,440, 2,371 | 2.87, 2.59, 2.48; 1,907, 1,811, 1,769 |

## An ordered encoding for a column that may hold anything

`CHAR(36)` does not promise a UUID. Two digits per byte leave no byte values for the strings in between. The key therefore
starts with the greatest UUID that is not above the value. If that is the value, a marker ends the part. Otherwise the usual
weights follow, so other text costs 17 bytes more, and only columns of exactly 36 characters use the encoding. Uppercase
UUIDs get the short key too, but their spelling is still stored after the primary key.

## Not built

| Option | Why |
|---|---|
| Keep fixed-width keys as columns of words throughout | The conversions that it avoids are about 40 of 330 ns in the profile, and it is a second code path. |
| Keep the batches of a run unencoded | About 25 ns (projected), for 56 more bytes of memory traffic per row, which is what delays the foreground. |
| Remove all bounds checks | 61 to 55 ns per key with `-gcflags=-B`, which would take unsafe code in the decoders. |
| A dictionary of the text values in a run | It helps only if values repeat. |

**Wrong guess.** The kernels were thought to be two thirds of a worker's time and to have a factor of two left. Alone on a
core, making a run takes 61 ns per key, in some twenty loops of about 1 ns per value.
