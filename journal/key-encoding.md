# Encoding of index entries

## Problem

The build computes one entry per row within a budget of a few hundred nanoseconds for the whole pipeline, and a covering read must recover the
column values from an entry that has no value.

## Decisions

- **A fixed-width field is stored in its key encoding.** An entry is then a copy of 8-byte words, which is done column by column over a block.
  `DECIMAL` is a scaled integer of 8 to 32 bytes for the same reason.
- **A fixed-width NULL is padded**, so that all entries of such an index have one length.
- **Strings end with one zero byte**, and the bytes 0 and 1 are escaped. That is prefix-free, so inverting the bytes gives descending order.
- **A collation weight takes 1 byte for printable ASCII** and 2 to 6 otherwise, instead of the engine's 4 (see collations.md).
  They cannot be decoded, so the original follows the primary key. Under
  `utf8mb4_0900_bin`, the UTF-8 bytes are already in order and nothing is stored twice.
- **Trailing spaces are removed before a prefix is cut**, not after. Otherwise `'a b'` would become `'a'` and sort before `'a\tb'`, and a range
  on the prefix would miss a row.

## Cost

`go test -tags gms_pure_go -bench . -benchtime 200ms ./internal/encoding/rowcodec`, one run on a busy 32-core AMD EPYC host:

| Key | ns per row |
|---|---|
| `(BIGINT, DATETIME(6))`, column by column | 5.6 |
| The same with NULLs in the block, row by row | 52 |
| `CHAR(36)` under `utf8mb4_0900_bin` | 67 |
| `CHAR(36)` under `utf8mb4_0900_ai_ci` | 127 |
| `(LOWER(column))`, evaluated by the SQL engine with 8 allocations | 738 |

Later, a block with NULLs got a columnar path too, and weights became one byte. Three alternating runs each, same host:

| Key | Before | After |
|---|---|---|
| With NULLs | 45, 37, 44 | 6.0, 8.0, 5.8 |
| `CHAR(36)` under `utf8mb4_0900_ai_ci` | 88, 89, 170 | 58, 49, 57 |
| `CHAR(36)` under `utf8mb4_0900_bin` (unchanged) | 46, 41, 65 | 40, 37, 52 |

An expression still costs about as much as the rest of the build.
