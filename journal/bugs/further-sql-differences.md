# Further differences from MySQL

Found by the independent model testers of clients and of SQL results, and by the fuzzer: on 45ed61a, seeds 22000000 to 22001049 ran 1,046,496 statements, of which eight in six seeds differed.
Each form was reduced and run on MySQL 8.4.2. **Test.** `TestGateway/rare_forms`.

## Now MySQL's answer

| Form | Cause and fix |
|---|---|
| `int_column = ''` failed a strict write. | MySQL warns for a parameter, but not for a literal. An earlier attempt made 76 cells of `TestMatrix` differ, and so did the first one here: the matrix's parameter is a constant of its own type, which the binder took for a literal. It now names the two types of literals. |
| A recursive integer exceeded its anchor's type. | Columns are computed as `BIGINT`. Each step now checks the anchor's range (1264), which replaces the proof that no step exceeds it. Without strict mode MySQL clamps; that stays an error, since its width can depend on its plan. |
| Later occurrences of `\b[a-z]*` | "Matches the empty text" stood for "can match an empty string", which is false for `\b`. The syntax tree now decides. |
| `ENUM = ''` scanned the table. | A bound was one field, but `''` equals the error value and perhaps a member. It is now one point for each equal value. |
| A `DATE` literal was named after its rewrite for the parser. | The name is restored. |

## Now error 1235

| Form | MySQL | Why not its answer |
|---|---|---|
| Seed 22000852: `DISTINCT REPLACE(LEFT(c, 2), 'a', LEFT(d, 2))` | Derives too short a type, and truncates `a__` to `a_` in its temporary table | It loses data. The existing check took every computed string for `LONGTEXT`; it now knows the lengths of `LEFT`, `RIGHT` and `SUBSTRING`. |
| Seed 22000167: a `TIME` in a list of dates and times | Parses a time as a date, and returns NULL | The same |
| Seed 22000973: `(time, n) < (?, ?)` with a date | Gives a result that is neither that of the times nor that of the texts | A literal gives another. |
| Seed 22000253: a date against `YEAR()` | Converts the year to a date, although it compares a `YEAR` column as a number | It contradicts itself. |
| A literal with an offset in `IN`, `CASE` or on the left of `BETWEEN` | Drops the offset that `=` applies. For a `DATE` list, `FORCE INDEX` changes the rows. | The same |
| A `TIME` column and the variable `'10:00'` | Compares texts, or times through an index | The same. A variable in the column's format is answered. |
| `IN` over a `UNION` of several types or collations | Compares with each operand in its own type | It needs a comparison for each operand, for a form that is usually a mistake. |
| `[\t-\v]` | Ends the range at the letter v | Nobody means that. |
| A literal outside `character_set_connection` | Stores `?` | It loses data. |

## Deliberate

[The reference](../../docs/expressions.md#known-differences-from-mysql) gives each reason. Three seeds therefore still report a difference:

| Seed | Difference |
|---|---|
| 21000119 | In a prepared `UNION` with `NULL * 999.99`, MySQL turns -0.01 into -0.010000000000000009. As text it sends -0.01. |
| 22000669 | Beside the NULL of a materialized table, MySQL pads a `DECIMAL` to 30 fractional digits. If it merges that table, it does not. |
| 22001010 | MySQL evaluates a failing element of `NOT IN` although an earlier one matches. |

**Wrong guess.** MySQL does not always skip an `UPDATE` of the JSON 1 to 1.0. It stored it in a table without a primary key, and in one with further columns. Copying the skip would have been wrong there.

**Not rejected.** An offset in a bound of `BETWEEN` is ordinary use, and has MySQL's answer through an index. Rejecting a stored -0 would fail `ROUND(-0.1e0)`.

**A lead, from reading only.** `KILL QUERY` of a `DROP TABLE` that waits for another may close its connection.
