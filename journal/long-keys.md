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
UUIDs get the short key too.

## Columns, vector loops and fewer scanned bytes

A text build still took 925 CPU ns per row on a Zen 5 host: 105 for entries, 120 for three sorts and gathers, 180 for the block codec, and about 4 for each
byte that crossed a socket. Each change below was measured by itself, alternating with its predecessor, on AMD EPYC virtual machines. Kernel figures are the best of 5.

| Change | Commit | Before | After | Measure |
|---|---|---|---|---|
| Entries of every type column by column | bf47c64 | Email 60, UUID 53, capitalized text 70 | 20, 23, 47 | `BenchmarkAppendEntries`, ns per row, busy host |
| Uppercase ASCII needs no original, and an uppercase UUID no weights | bf47c64 | 658 ns; 36 more bytes | 34 ns | The same |
| AVX2 for prefixes, copies, the order check and the bits of tie groups | 5762309 | Text 147, UUID 135, integers 58 | 113, 99, 39 | `BenchmarkEncodeRun`, ns per key, quiet, `GODEBUG=cpu.avx512f=off` |
| Zstandard for the text columns that scans read | eaca21c | 36 bytes read; 602, 628, 639 ns | 17 bytes; 624, 628, 600 ns | `bench --rows 15000000 --ranges 150 --stores 3 --workers 1 --keys text`, per row, busy host |
| The primary key's UUID is stored only in the key | 61803e1 | 55 bytes read; 985, 990, 958 ns | 40 bytes; 902, 927, 916 ns | The same with `--keys uuid`, 10 million rows and 100 ranges |

**Wrong guess.** The loops were first written in AVX-512 (c0c50c4), which the machine for the large builds lacks ([vector-kernels](vector-kernels.md)). They replace masks with padding
now. `PEXT` is microcoded before Zen 3, so that loop is not used there.

Blocks of 512 email addresses of 28.6 bytes, best of 7:

| Codec | Bytes per value | Encoding, ns | Decoding, ns |
|---|---|---|---|
| Huffman only | 17.5 | 38 | 22 |
| S2 | 14.3 | 39 | 15 |
| **Zstandard, fastest** | 9.5 | 127 | 26 |

Decoding costs what the smaller transfer saves, so the gain is disk traffic and space. A point read of a narrow row pays about 13 us per compressed column, and
a compaction 127 ns per value (both projected from this table). The random text of `--schema freight` hardly compresses: 77 bytes read per row became 74 for `consignee_email`.

## Against PostgreSQL

`go run ./test/peers -keys KIND -rows N -collations ai_ci,C -scenarios calm`, measured on a quiet 8-core AMD EPYC virtual machine. The ICU collation ignores case and accents.

| Keys | Rows | PostgreSQL with ICU, s | With `C`, s | rangefill, s | Ratio of the medians: ICU; `C` |
|---|---|---|---|---|---|
| Email addresses | 30 million | 30.9, 27.7, 30.8 | 25.0, 23.2, 27.7 | 3.10, 3.26, 3.35 | 9.4; 7.6 |
| UUIDs | 25 million | 27.2, 28.3, 24.7 | 26.5, 26.2, 20.1 | 3.35, 3.84, 3.61 | 7.5; 7.3 |

Both miss the target of 10. **Wrong guess:** ICU was expected to double PostgreSQL's time, and adds at most a quarter.

100 million email keys on a Zen 3 machine with 32 logical cores and a contended host took 9.3 s as the machine's first build, and 4.4 s (858 CPU ns per row) later.

## Roofline

Projected for 100 million rows, 32 logical cores and one disk that writes 1.7 GB/s. The scan is bound by CPU and takes about two thirds of it. The ingest writes three replicas.

| Keys | Entry on disk | Ingest floor | Scan floor | Sum, with 0.2 s of planning |
|---|---|---|---|---|
| Text | 5.7 bytes | 1.0 s | 1.3 s | 2.5 s |
| UUID | 20 bytes | 3.5 s | 1.9 s | 5.6 s |

An entry holds the row's random UUID, so it cannot shrink below about 19 bytes. PostgreSQL's holds a 6-byte row address, in one copy.

## Not built

| Option | Why |
|---|---|
| Keep fixed-width keys as columns of words throughout | The conversions that it avoids are about 40 of 330 ns in the profile, and it is a second code path. |
| Keep the batches of a run unencoded | About 25 ns (projected), for 56 more bytes of memory traffic per row, which is what delays the foreground. |
| Remove all bounds checks | 61 to 55 ns per key with `-gcflags=-B`, which would take unsafe code in the decoders. |
| Offset-value codes in the merge | The merge sorts instead of comparing. One vector pass now skips the shared bytes of a tie group, and all key comparisons take 11 ns per row. |
| A bitmap of letter case instead of the original of mixed-case text | Its length varies, so the tails of such entries would still not be packed. |
| A dictionary of the text values in a run | It helps only if values repeat. |

**Wrong guess.** The kernels were thought to be two thirds of a worker's time and to have a factor of two left. Alone on a
core, making a run takes 61 ns per key, in some twenty loops of about 1 ns per value.
