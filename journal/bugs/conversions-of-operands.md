# Operands that MySQL converts by special rules

The independent tester of answers left the first four as leads. They were reduced by comparing 67 expressions with 17 parameter values each, and 8 columns
with 17 constants in 10 forms, on MySQL 8.4.2. `checkConversions` in `test/differential` has a case for each row.

| Statement | MySQL | Before | Now |
|---|---|---|---|
| `? BETWEEN opens AND closes` with `'9:30'` | Makes the parameter a `TIME` | Compared text | Fixed |
| A number as the parameter of `HOUR(?)` or `COALESCE(date, ?)`; a time for a date, and the reverse | Converts it unlike a literal | Converted it like one | 1235 |
| `id = (SELECT '9007199254740993')`, also with `IN` | Makes the subquery a constant, and compares exactly | Also matched the neighbouring id | 1235; for `=` only from 2^53 |
| `(n, m) IN ((1.5, 1), ...)`; strings for a `JSON` element | Rounds to the column; parses them | Applied the rules of `=` | 1235. The first depends on the value, because some drivers send every number as a `DOUBLE`. Lists on `ENUM` did not differ. |
| `id NOT BETWEEN ? AND ?` with 2^53+1 and NULL (fuzzer, seed 7100060) | Only the literal NULL counts as a string | Compared as `DOUBLE`, and missed rows | Fixed |
| `id + -1.0 * id` stored in a string column (fuzzer, seed 7200020) | `0`: equal decimals cancel to a zero without digits | `0.0` | Fixed; the case is in `checkRegressions` |
| `-1 IN (18446744073709551615, 2.5)` (`TestNestedExpressions`) | Matches the bits | False | 1235 |
| `CAST(IF(c, float, -0.50) AS SIGNED)` (`TestNestedExpressions`) | Rounds the `DECIMAL`, to -1 | 0 | 1235; the case is in `TestStoredExpressionsOutliveRejections` |
| `CONCAT`, `COALESCE` or `LOCATE` of columns with two collations (fuzzer) | Answers | 1267 | 1235 |
| A binary string for a `JSON` column (fuzzer) | 3144 | 3140 | Fixed |
| `GROUP_CONCAT` above 64 MiB (review) | Obeys `group_concat_max_len` | Cut with a warning | 1235 |
| `COALESCE(PI(), 1)`, and `IF`, `CASE`, `GREATEST` and `LEAST` | Prints 6 digits | Printed all | Fixed |

The text of a `FLOAT` under `IF`, which [an earlier entry](../scalar-expressions.md) left open, agreed in 5 forms.

## Where MySQL has no single answer

Each pair was run on MySQL 8.4.2.

| Statement | One answer | The other |
|---|---|---|
| `SUM(n / 3) ... GROUP BY g` of two rows with `n = 1` | 0.6666 | 0.6667 with an index on `(g, n)` |
| `SELECT DISTINCT id, IF(id, id, decimal4)` | 1.0000 | 1 if `id` is the primary key |
| `UPDATE t SET n = n + 1` on the unique values 1 and 2 | 1062 | Succeeds with `PRIMARY KEY (id DESC)` |
| `WHERE b + 1 > 0 AND a < 3`, where `b` overflows in an excluded row | 1690 | Two rows through an index on `a` |
| `SUM` of 1, 1e16 and -1e16; the group of `'a'` and `'A'`; a tie under `LIMIT 1` | 0; `a`; row 1 | 1; `A`; row 3 through that index |

In the last two rows our answers equalled MySQL's under both plans. Making them independent of the plan would mean reading every row in primary key order.
MySQL takes logarithms, powers and trigonometry from its host's C library, so their last digit is not defined by MySQL either.

## Not fixed

All but the long JSON numbers and `NO_ZERO_DATE` were [fixed later](values-differ-from-mysql.md).

- **Time parameters.** With `'09:00:00'`, MySQL returns 00:00:00 for `CAST(? AS TIME)` and `TIME_FORMAT(?, ...)`, and misses the equal row in `time IN (?, ?)`. With a `TIME`,
  `? + INTERVAL 1 HOUR` is NULL. With literals, or a column in the last case, it gives our answers. Copying that would lose values, and a rejection would break programs that get the right one.
- **`PI()`** keeps 6 digits in MySQL's strings, derived tables, aggregates and comparisons (`PI() = 3.141593` is true). That needs a `DOUBLE` type with a scale in every operator,
  and a rejection would refuse the usual distance formulas.
- **Long JSON numbers.** MySQL reads 0.9999999999999999 as 1.0. Copying its parser would store other numbers than the client sent, and change the entries of existing indexes on JSON text.
- **The type of a negated negative constant.** `CEIL(-(-1))` is a `DECIMAL` and `-NULLIF(-1, 1.5)` a `BIGINT`; MySQL has the opposite types and the same values. The type of an expression decides
  its encoding in an index, so this waits for a new key encoding.
- **The scale of a zero inside JSON.** `JSON_ARRAY(d - d)` agrees, but `JSON_ARRAY(d + -d)` is `[0.00]` for MySQL's `[0]`. The rule for string columns would fix it, but an index can hold that text.
  `IF(1, d - d, 1)` in a string column also keeps its zeros.
- **`NO_ZERO_DATE`** is not in the default mode. That is documented and visible in `@@sql_mode`, and adding it would break programs that store such dates.
