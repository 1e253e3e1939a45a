# Choosing a key by cost

## Problem

Keys were ranked by the shape of the predicates. A new index on a column with few values displaced a narrow primary-key range, and every entry then
cost a row lookup. [docs/plans.md](../docs/plans.md) describes the result.

## A histogram, or the ranges

The build sees all entries in order, so it could publish a histogram. I computed one of 256 equally deep buckets from the sorted entries, in a script
outside the product, and compared it with the ranges' answers on 1 million skewed orders. Then 99,529 rows got a new status and 200,000 were appended.

| Span | Rows | Histogram | Ranges |
|---|---|---|---|
| After the build: a frequent status | 199,349 | 199,349 | 199,349 |
| After the build: 11 customers | 3,175 | 3,179 | 3,175 |
| After the writes: the new status | 99,529 | 0 | 99,529 |
| After the writes: the new day | 200,000 | 0 | 200,000 |
| After the writes: the largest customer | 312,055 | 260,283 | 312,055 |
| After the writes: the status that lost rows | 99,820 | 199,349 | 267,599 |

The ranges won. A histogram is worst for new values, needs a refresh, and does not exist for primary keys or indexes created with their table.
The ranges cost a round trip, so a statement first reads 256 entries and asks only if there are more. They overestimate after deletions, until delta is
compacted into base.

## Wrong guesses

- The estimate that sizes a build was too coarse for small spans: a join of 3 rows read 903. Ranges now count the keys of a small span.
- Counting at most 4,096 keys of delta made both new spans above look like 4,096 rows. Beyond that, a span gets its share of the range's disk usage.
- No count tells when `ORDER BY key LIMIT n` with another filter finds its rows. Such a path is abandoned once it has cost 30% of the alternative.

## Result

Measured with the program of `make bench-plans` on 10 million orders, on a local cluster on a busy 32-core host: over 10 indexes and 30 queries, the
worst slowdown was 1.58 times, and the best speedup about 2,000 times. This was one run, before the last change to large spans above.

Two later runs gave 2.05 times on the same busy host, which exceeds the goal of 2, and 1.73 times on an idle VM of 8 cores. The worst query in both was
`MAX(created_at) ... WHERE id < 20000`, with an index on `created_at DESC, status`. Without the index it takes 14 ms on the host and 35 ms on the VM.

## After block scans

Measured once with `test/plans -rows 10000000 -seed 431007`, as two runs of five indexes each, on 10 cores of a busy 32-core host. All answers were equal.

| Query | Without the index | Index | Slowdown |
|---|---|---|---|
| `WHERE status = 9 ORDER BY created_at DESC, id DESC LIMIT 10` | 188 ms | `created_at` | 6.38 |
| `MAX(created_at) ... WHERE id < 20000` | 12 ms | `created_at` | 1.87 |
| `WHERE id BETWEEN 400000 AND 400099 AND status = 1` | 1.7 ms | `status` | 1.69 |
| The other 27 | | any | at most 1.20 |

The first missed the goal of 2. Its row lookups could cost 30% of a scan that converts and sorts every row, because no key estimates the filter.
A block scan does neither for a rejected row. So while no row has matched, the budget is now 30% of a scan that only filters.

Measured alternately with `-indexes created_at`, twice each, the slowdown was 4.88 and 4.80 before, and 1.48 and 1.46 after. With the seed 77120 and six of the
ten indexes, it was 1.30, and the worst query was again the `MAX`, at 1.99.

The rule omits joins, subqueries and filters that cannot run on several threads, whose fallback costs more than the scan. One early match restores the
larger budget, so a filter that matches once and then rarely can still have the former slowdown. Extrapolating the observed rate of matches is untried.

## Covering indexes and expressions

A covering index in the requested order removed the table's scan from the alternatives. But a reverse or merged read goes row by row, and a filter on its second column may accept nearly nothing.
With 1.5 million rows, on 5 cores of a shared host, in ms; the table's scan takes 20 to 60:

| `WHERE rare = 1` | d859ed1e | The table stays an alternative | Also the two changes below |
|---|---|---|---|
| `ORDER BY a DESC` | 1,100 to 1,600 | 28 | 23 |
| `MAX(a)`, without a match | 1,100 to 1,600 | 185 | 75 |
| `ORDER BY a DESC LIMIT 25` | | 144 | 37 |
| `ORDER BY a` | | 147 | 36 |

The ordered read's budget assumed that the fallback sorts every row. It now shrinks once at most a 64th of the rows have matched. And entries of only 8-byte parts are decoded by column, which was most of an ascending scan.

A key now also serves the definition of its generated column, and the operand of its `CAST` to a string. MySQL substitutes by type alone. Here the conversion must keep every comparison, or the bound is widened:

| Conversion | Rule |
|---|---|
| Integer to integer, `DATE` to `DATE`, text under `PAD SPACE` | Exact, since a value that does not fit fails its write. `LIKE` sees dropped spaces, and is not served. |
| Text under `NO PAD`, which may drop trailing spaces | Inclusive bounds, and only those that end above a space and have nothing below one. No order. |
| `CAST(x AS CHAR(n))`, which `INSERT IGNORE` and earlier releases have truncated | Inclusive bounds, truncated to n characters, in a collation with one weight per character. No order. |
| Decimals, floats and times, which round | Not served |
