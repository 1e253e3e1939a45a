# Windows and grouped joins read digits of a view that MySQL has rounded

**Found by** an independent model tester: `joined_view_keeps_returned_digits`. A regression of [an earlier fix](returned-decimal-is-stored-rounded.md), in no release.

**Symptom.** For a view's `JSON_VALUE ... RETURNING DECIMAL(6,2)` of 1.255, `price / SUM(price) OVER ()`, `price * SUM(quantity)` and `SUM(price)` in a grouped join used 1.255, and MySQL 1.26.

**Cause.** Every select list read the hidden digits. MySQL stores the largest subexpressions without an aggregate or a window function in a temporary table.

**Fix.** `roundBufferedColumns` rounds a column that is itself an operand beside a window function, or a key of `GROUP BY` beside an aggregate.

**Failed attempts**, each compared with MySQL 8.4:

- Rounding every read in a window's query or in a grouped join raised the differences from 38 to 87 of 222 statements. `SUM(price * quantity)` and `price * 100` keep the digits, and so does `SUM(price)` if the join has the order of a key.
- Rounding every read in an item with a window broke `price * 100 + ROW_NUMBER() OVER ()`.
- Rounding beside every aggregate broke `GROUP BY id ORDER BY id` and `WHERE id = 1 GROUP BY price`, where MySQL stores nothing. A block with such an equality is now exempt, even if it has several groups.

**Open**, in the script: `SUM` and `AVG` in a join that MySQL sorts, which depends on its join order and indexes. Not scripted: a column that is no key beside an aggregate, if MySQL sorts the groups; the exempt blocks with several groups, and a window over one row that a unique key selects, which is now rounded where MySQL keeps the digits.

**Test.** `testdata/typed_json_values.sql` of `TestGateway`.

**Later.** [One rule](../plan-dependent-answers.md) has closed what this entry leaves open.
