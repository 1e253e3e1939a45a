# Scalar expressions

## Problem

Of 71 statements with silently wrong answers, about 50 came from the SQL engine's operators, functions and conversions: an `ENUM` evaluated as its
position, a `DATE` printed with a time, `CEIL(0.05)` as 0, `id & 1` through a float. `FLOOR` and `JSON_MERGE_PATCH` changed their arguments. Earlier
corrections wrapped the engine's nodes after binding, in five packages, and each round of tests found more.

## Options

| Option | Outcome |
|---|---|
| More wrappers after binding | Not built. The binder has already dropped casts, converted literals to the types of columns, and copied wrong types into derived tables. |
| Keep the engine's functions, and reject the types for which they differ | Not built. The known cases alone would reject `COALESCE`, `CONCAT` and `CEIL` on ordinary columns. |
| **An evaluator of our own, with a generated list of accepted types** | About 6,800 lines. A function declares the conversion of each parameter, so each conversion is written once. |

The list is consulted during binding, so a cached plan pays nothing for it.

## The matrix

`TestMatrix` expands about 460 templates over the edge values of 17 kinds of operands, as columns, literals and computed values, and as parameters in
comparisons and assignments. It compares the value, the kind of the result type, and whether MySQL warns, because strict mode turns warnings into errors.
Measured with `go test -run TestMatrix -update` on a shared 32-core host: about 710,000 cells agree and 88,000 are rejected for their values, in 18 to 50 s;
10,500 signatures are accepted. The repository holds one digest for each template, so the check without MySQL takes 2 s.

| Run | Cells that differ | Main causes |
|---|---|---|
| First | 31,535 | The reference server's default was `utf8mb3`; `IF` keeps the scale of its branch; comparisons see the 9 digits of a quotient, not 4 |
| Last | 15,200 | Rare pairs such as JSON with `TIME`, whose signatures are rejected |

One differing cell removes a signature. That twice removed `time_column = 'string'`, for a constant with more fractional digits than the column. Such values are
now rejected when they are met, and a test lists the common expressions that must stay accepted.

## Wrong guesses

- **That right constructs compose rightly.** Of 100,000 random expressions of depth 2, 1,317 differed although the matrix passed. MySQL asks an operand for a string or a
  number, and `IF` passes the request to its branch; `NULLIF` of a date is a string; a `DOUBLE` has 22 characters as a string but more in a result. After those fixes 89 of 200,000
  differ (`TestNestedExpressions`, seed 3). They are not fixed: the type of `YEAR()` next to `UNSIGNED` or `FLOAT`; the scale of a zero inside JSON; the text of a `FLOAT`
  under `IF`; `TIMEDIFF` of `CONVERT_TZ` of a `DATE`; `MD5(LEAST(...))`, where MySQL changes the collation of the argument; `UNIX_TIMESTAMP` truncating under a `CAST`; and -1 matching 2^64-1.
  Most were later fixed or rejected in `composition.go`. Seed 5 then had 10 differences, 7 of them the last kind.
- **That MySQL has one answer.** The matrix first omitted 14 kinds of cells in which it contradicts itself; those values are now rejected, and no cell is omitted. In statements, a row `IN` list gives NULL for any row with a NULL on
  some plans; a `TIME` is compared with an `IN` list as text if that has parameters; and the offset of `'12:00:00+02:00'` counts in a `WHERE` on a column but not in the select list.
- **That the engine's collations are right apart from expansions.** Among 400 random strings of ASCII letters sorted by MySQL, 52 adjacent pairs were in another order under `utf8mb4_0900_as_cs`.
  With accents, nearly every language-specific collation differed. Fifteen collations are now in the matrix, and the rest are rejected.

## Indexes of the first key encoding

Their entries hold the engine's values. Computing a row's old entry with the new evaluator would leave orphans, and a search would miss rows. An automatic rebuild would start a job for each such
index during the upgrade. Instead `scalarv1` keeps the old evaluation for writes and verification. Queries search such an index only if all of its functions are among a few that agree, such as
`LOWER`; otherwise `SHOW INDEX` marks it as outdated.

An index on `n / 3` holds 0.3333 where the filter sees 0.333333333. Rounding is monotonic, so the key's bounds are made inclusive and the filter decides.
