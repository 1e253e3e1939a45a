# The documented differences from MySQL

**Found by** the independent model testers of SQL (`values_differ_from_mysql`, `derived_values_differ_from_mysql`), the fuzzer and `TestNestedExpressions`. Each row was compared with MySQL 8.4.2.

| Statement | MySQL | Now |
|---|---|---|
| `CONCAT(PI())`, `PI() = 3.141593`, `SUM(PI() * n)` | The `DOUBLE` has a scale, which decides its text and a tolerance | The type `fixedDouble`; 1235 in a set operation, and for a sum as a string |
| `MIN(year)` of 0000 | `0` | The type `computedYear`; 1235 as a string |
| `JSON_ARRAY(d + -d)`; `IF(1, d - d, 1)` in a string column | `[0]`; `0` | The same |
| `AVG(n)` as a count or a bit operand, also under `IF`; cast to `UNSIGNED` above 2^63 | Through a `DOUBLE`; exactly | The same |
| `(s, n) IN (('A' COLLATE utf8mb4_bin, 1), ...)` | Uses the collation on the left | 1235 for a row on which that matters |
| `CEIL(-(-1))`, `-NULLIF(-1, 1.5)` | Counts the digits of the literal; a condition of constants is a constant | The same types |
| `COALESCE(MAX(int_unsigned), 0)`; a nested `GREATEST` of that type | The inner call stays an `INT`, so the result is no `DECIMAL` | The same types |
| `0 DIV 1e-281` | The divisor becomes the `DECIMAL` 0, so NULL | 1235 |
| `SELECT DISTINCT id, IF(c, n / 3, d / d)` (seed 8400631) | 1.6667 if `id` is unique, else 1.666667 | 1235 where those differ |
| -1 in a list of 8 numbers with 2^64-1 (seed 8100015) | Matches the bits | 1235, as for a short list; the binary search had skipped the check |
| The time `'0.00000000005'` (seed 8100568) | Rounds by the last digit | The same for a constant or an assignment, else 1235 |
| `SET('', 'a')` with both members | `a` | The same |
| `column_key` without a primary key | `PRI` for the first unique key of whole `NOT NULL` columns | The same, also in `SHOW COLUMNS` |
| A `DATETIME` parameter in a string column | Drops the fraction | The same |
| A `BLOB` parameter in a comparison, a derived table or a `UNION` | Is text; truncates invalid UTF-8 | The same; 1235 |
| `CAST(? AS TIME)` of `'09:00:00'`, `time IN (?, ?)`, a `TIME` before `+ INTERVAL`, `COALESCE(?, time)` of a `DATETIME` as a result | Loses or changes the value | 1235. A program that works with MySQL cannot depend on them. The first two were [accepted again](time-parameters-are-rejected.md). |

An [earlier attempt](conversions-of-operands.md) left most of these because indexes hold the old values. Table definitions now keep those, and `IsSameExpression` does not match them with a query's expression that may differ.

## Parameters that 3bddb47 answered

A comparison of 160 expressions with 27 parameter values each, on MySQL and both versions, listed what had become error 1235. These are answered again: a date or a time against a number, a number against a computed
date or time, a date or a time against any kind of string, and other text in `CASE n WHEN ?`. Outside `time IN (?, ?)`, about 70 of the 4,320 combinations remain rejected although 3bddb47 agreed. They make no sense, as
`date = ?` with a `TIME`, or 7 for a date. Text that is not UTF-8 also [remains an error](invalid-utf8-matches-replacement-character.md).

## `LIKE` below a grouping

The filter itself cannot be pushed, since it separates `'ß'` from the equal `'ss'`. Its key range can: equal values have one encoding in a key on the whole column. `RangeHint` restricts only such a key, and the filter runs after the grouping.

## Where MySQL has no single answer

| Statement | One answer | The other |
|---|---|---|
| `MIN(year) ... GROUP BY n` of 0000 | `0000` | `0` with an index on `(n, year)` |
| `JSON_ARRAY(SUM(d)) ... GROUP BY g` of 1.50 and -1.50 | `[0.00]` | `[0]` with an index on `(g, d)` |
| `CONCAT(SUM(PI() * id)) ... GROUP BY g` | 18.849556 | 18.84955592153876 with an index on `g` |

`mysqld` imports `sin`, `log`, `exp` and `pow` from the host's C library. Of 12,000 random calls, all had that library's result, and 9 had another than ours.

## Wrong guesses

- That a `TIME` parameter beside a date gets the current date, and that a `BLOB` beside JSON is text. Both agreed for `=` and differed for `<`.
- That every `DOUBLE` computed from exact operands has a scale. `NULL + 1` has none.

## Table definitions

No index entry depends on a default, so a default now has the value of a statement. Applying the rejections of a statement too failed: a stored default with invalid UTF-8 then refused every insert.

A `CHECK` or an index keeps the old values, which stored rows and entries depend on. A new one is rejected if it prints or tolerantly compares `PI()`, prints a computed `YEAR` or a `SET` with the member `''`, or puts a decimal sum into JSON.
A dump still prints and restores an existing one.

## Not fixed

| Case | MySQL 8.4.2 | Why not its answer | Why not error 1235 |
|---|---|---|---|
| A number of 16 or 17 digits in JSON text | Changed 330 of 3,000 random `DOUBLE` values. `CAST('0.9999999999999999' AS JSON) = CAST(0.9999999999999999e0 AS JSON)` is false. | It would change that share of the stored numbers at their next write or restore, and orphan the entries of indexes that parse text. | It would refuse a ninth of the fractions that JavaScript prints. |
| `time IN (?, ?)`; also a date or a time in `FIELD` or before `IN (SELECT ...)` | Can miss the row that `=` finds, depending on the column's precision and on the types of the other parameters | `DELETE ... NOT IN` would remove the listed rows. | [Tried and undone](time-parameters-are-rejected.md): it broke programs that work on 3bddb47. |
| `CAST(? AS TIME)`, `TIME_FORMAT`, `HOUR` | 09:30:00 for `'09:30:00'`, and 00:00:00 for `'09:00:00'` | A write would lose the value. | The same attempt |
| A `BLOB` parameter that is not UTF-8, in a derived table of a write | `INSERT IGNORE` stores `61` for `61FF62`, or all three bytes beside a [mismatched parameter](mismatched-parameter-changes-others.md). | The first answer loses data; ours is the second. | It would refuse inserts of binary data that 3bddb47 stored correctly. |
| An existing `CHECK` or index of the kinds above | As a statement | Stored rows could violate the constraint, and entries would be orphaned. | The table could not be written. |
| A text with 8 or more fractional digits as a time, in a `CHECK` or an index | Rounds by the last digit | The same | A row that holds one could not be deleted. |

`time + ?` differs only for an integer parameter, and only in its trailing zeros (10204 for 10204.000000), so a rejection would refuse a right value. Not tried: beside a mismatched parameter, the trailing zeros of `year + ?` or of a date as a choice for a `DATETIME`.

**Tests.** `TestGateway/printed_values`, `mismatched_parameter_types`, `compared_temporal_parameters`, `zero_year_text`, `definition_values` and `grouped_patterns`.

**Cost.** A query does not use an index on one of the changed expressions.
