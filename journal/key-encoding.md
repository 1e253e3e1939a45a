# Encoding of index entries

## Problem

The build computes one entry per row within a budget of a few hundred nanoseconds for the whole pipeline, and a covering read must recover the
column values from an entry that has no value.

## Decisions

- **A fixed-width field is stored in its key encoding.** An entry is then a copy of 8-byte words, which is done column by column over a block.
  `DECIMAL` is a scaled integer of 8 to 32 bytes for the same reason.
- **A fixed-width NULL is padded**, so that all entries of such an index have one length.
- **Strings end with one zero byte**, and the bytes 0 and 1 are escaped. That is prefix-free, so inverting the bytes gives descending order.
- **Collation weights take 1 to 5 bytes** instead of the engine's 4. They cannot be decoded, so the original follows the primary key. Under
  `utf8mb4_0900_bin`, the default, the UTF-8 bytes are already in order and nothing is stored twice.
- **Trailing spaces are removed before a prefix is cut**, not after. Otherwise `'a b'` would become `'a'` and sort before `'a\tb'`, and a range
  on the prefix would miss a row.

## Cost

`go test -tags gms_pure_go -bench . -benchtime 200ms ./internal/rowcodec`, one run on a busy 32-core AMD EPYC host:

| Key | ns per row |
|---|---|
| `(BIGINT, DATETIME(6))`, column by column | 5.6 |
| The same with NULLs in the block, row by row | 52 |
| `CHAR(36)` under `utf8mb4_0900_bin` | 67 |
| `CHAR(36)` under `utf8mb4_0900_ai_ci` | 127 |
| `(LOWER(column))`, evaluated by the SQL engine with 8 allocations | 738 |

The row-by-row path is ten times slower than the columnar one, and an expression costs about as much as the rest of the build. Neither is optimized yet.
