# Two rare JSON forms have the values of another plan of MySQL

Each has a script whose expected values, and those of its control, pass on MySQL 8.4.2. Two more of this list are fixed: [the order of a later window](later-window-orders-by-instant.md), and [a fractional string parameter](fractional-text-keeps-parameter-types.md).

## `returned_decimal_is_rounded_early`

**Found by** a model, with [typed `JSON_VALUE`](typed-json-value-fails-restore.md). MySQL keeps the digits beyond `RETURNING DECIMAL(6,2)` as it does those of a quotient. Here they were rounded at once.

**Fixed** for arithmetic, functions, casts, sums and assignments: 1.255 times 100 is 125.50. Digits beyond the thirtieth are still lost. The test is `testdata/typed_json_values.sql` of `TestGateway`.

**Open** for comparisons, which round first, so that an index changes no answer. In a condition, MySQL's answer depends on its plan (measured, for a stored 1.255):

| Condition | Through an index on the expression, and here | With `IGNORE INDEX` |
|---|---|---|
| `= 1.26`, `>= 1.26` | The row | No row |
| `= 1.255`, `< 1.26` | No row | The row |

In the select list of the table itself, MySQL always compares all digits. Following that alone would make a row match a condition whose value is 0.

**Failed attempt.** Replacing the call only under arithmetic failed the round trip of a stored definition, and missed casts and assignments.

**Rejected.** An error for a row on which the two comparisons disagree. One stored 19.990000000000002 would fail the ordinary `= 19.99`, also through an index, where this answer is MySQL's.

## `derived_json_choice_becomes_text`

**Found by** an independent model tester. The column of a derived table holds `IF(c, j->'$.a', 0.001)` as text, so the JSON string `"2.5"` has quotes and converts to 0.

MySQL's answer depends on its plan (measured). If it merges the table, `x + 0` is 2.5. With `NO_MERGE`, it is 0, as here.

**Fixed** by an error, as without the derived table. `NewMergedValue` marks the column of a merged table, and its conversion to a number is error 1235 for `true` and for a quoted number. JSON numbers and uses as text work as before.
`CAST(x AS SIGNED)` of those values is rejected too, although MySQL gives 0, and `WHERE x = 'a'` no longer determines `x` for `ONLY_FULL_GROUP_BY`. The tests are the script and `testdata/typed_json_values.sql` of `TestGateway`.

**Later.** [One rule](../plan-dependent-answers.md) has closed what this entry leaves open.
