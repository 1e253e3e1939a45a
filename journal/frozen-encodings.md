# Stored bytes that do not depend on the SQL engine

## Problem

Six files of `rowcodec` and all of `collation` imported go-mysql-server. Only three collations had tables of their own. The others, and
every key of the first encoding, took each weight from the library. Its weights are ranks, so one added character would shift the stored
bytes of all later ones, and lookups would miss existing rows. Only the first encoding of six collations had a pinned digest.

## Options for the weights

The first releases accepted every collation for which the library has weights, so a stored key can have any of 183.

| Option | Outcome |
|---|---|
| Keep the library's weights, and pin them with tests | Detects a change, but then blocks the upgrade for good. |
| Freeze the 15 collations that new tables accept | Leaves the old tables exposed, and two ways to find a weight. |
| One file each, in the format of the three existing tables | Those have 31 to 67 KB. Projected: several MB, because absolute ranks differ between related collations and do not compress. |
| **Differences between consecutive runs, all in one zstd file** | Measured: 347 KB. Related collations have almost equal differences. |

The default collation and the binary ones do not open that file. The copy was compared once with the library for all 1,114,112 code points
of all 183 collations. `testdata/freeze.go` in package `collation` repeats that.

## Keys

`keycodec` takes a `PartFormat`, which lists everything that decides a part's bytes, and `Keyspace.AppendKey` builds row keys and entries.
`rowcodec` keeps the conversion of the engine's values. `TestStoredEncodingsDoNotDependOnTheEngine` checks the transitive imports, and
`rowcodec/testdata/` pins the bytes of every type and collation. Those files were written before any code moved.

`BenchmarkAppendEntries` was unchanged within the noise of a busy 32-core Xeon host (one run each, before and after): 4.0 and 3.5 ns per row
for fixed-width parts, 19.3 and 18.8 for text, and 37.6 and 40.3 for collated text.

## What still depends on the library

- It parses a column's type, from which the width of a DECIMAL and the length of a text come. The golden files cover both.
- Index expressions of the first encoding call its functions (`scalarv1`). Copying those would preserve code that is due to be deleted.
