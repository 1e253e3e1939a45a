# The default collation

## Problem

The SQL engine's default is `utf8mb4_0900_bin`, and MySQL 8's is `utf8mb4_0900_ai_ci`. A schema that names no collation, as Django and GORM write
it, accepted `Bob` and `bob` in a `UNIQUE` column and found neither by `BOB`. That is a wrong answer without an error.

## Decision

A database that names no collation gets `collation_server`, which is `utf8mb4_0900_ai_ci`. The price is that an entry holds weights and the original.

| Encoding of a weight | Bytes per ASCII character, with the original | Encoding a `CHAR(36)`, ns |
|---|---|---|
| Binary collation, for comparison | 1 | 40, 37, 52 |
| The engine's weight in 1 to 5 bytes | 2 to 3 | 88, 89, 170 |
| **Its rank among the printable ASCII weights** | 2 | 58, 49, 57 |

The ranks are the even bytes. Any other weight is the odd byte between two ranks, followed by the weight, so other scripts pay one more byte per
character. The times are from `BenchmarkAppendEntries` on a busy AMD EPYC host, in alternating runs.

An original that is all lowercase ASCII, such as an email address or a UUID, is then left out, because the ranks give it. CPU ns per row of
`bench --rows 3000000 --ranges 30 --stores 3 --workers 2 --keys text`, alternating, on 3 contended cores:

| Variant | Runs |
|---|---|
| Binary collation, on an earlier commit | 2273, 2463, 2460 |
| Ranks and the original | 4127, 4867, 4560 |
| **Ranks, and the original only if needed** | 3047, 2867, 3633 |

## What the new default exposed

I expected only the known gap, trailing spaces in `GROUP BY`, `DISTINCT` and joins. Reading the engine's hashing and probing it showed that most of
these operators ignore the collation altogether. `testdata/collations.sql` keeps the right values, and the differential test now groups too.

| Wrong answer | Fix |
|---|---|
| `DISTINCT`, `COUNT(DISTINCT)`, `UNION`, `INTERSECT` and `EXCEPT` compare bytes | They hash weights |
| `COUNT(DISTINCT a, b)` confuses `('x,', 'y')` with `('x', ',y')`, and `DISTINCT` confuses NULL with `'<nil>'` | Each string is hashed by itself |
| `UNION ... ORDER BY ... OFFSET` skips rows before it sorts | The gateway runs set operations |
| `CONCAT`, `LEFT`, `COALESCE` and others return the binary collation | Replaced when they are bound, for queries and index expressions alike |
| `(name, id) > ('x', 1)` compares bytes | Expanded into comparisons of columns |
| `LIKE BINARY`, which Django sends, ignores case | Both sides become binary |
| An equality of two `PAD SPACE` columns counts trailing spaces | Trimmed after planning. Before planning, it would hide the columns from a lookup join. |
| `SUM(name IN (...))` fails the `GROUP BY` check, which matches expressions by their text | A corrected comparison keeps its text |

## Characters with several weights or none

The engine gives each character one weight. Under the default collation `'Straße'` therefore missed `'Strasse'`, a `UNIQUE` key accepted both, and
`e` with a combining accent differed from `é`. Refusing such text would refuse German. Instead, the step that trimmed `PAD SPACE` operands now
normalizes them: it expands `ß`, `æ`, `œ` and the Latin compatibility characters, and drops those of weight 0. Keys do the same. Replacements are
chosen by weight and not by character, so the rows that `LIKE 'prefix%'` matches stay within the prefix's span.

The differential test checks each replacement against MariaDB, where `utf8mb4_uca1400_nopad_ai_ci` stands in for the default. It found four fractions
that are newer than `utf8mb4_unicode_ci`. MySQL itself was not available.

Two literals were compared as bytes until `SET NAMES`. Giving sessions the default collation exposed that an index on `HEX(x)` had the collation of the
function's type, while comparisons use that of the connection. Such an index now has the collation of its comparisons.
