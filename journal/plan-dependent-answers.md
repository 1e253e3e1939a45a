# Answers that depend on MySQL's plan

Five known wrong answers were statements for which MySQL has several answers, depending on its statistics and indexes. Each earlier fix predicted the plan more closely,
and most caused another wrong answer or a needless error ([example](bugs/joined-view-keeps-returned-digits.md)).

**The rule.** If the plans can disagree for the rows at hand, the statement is error 1235, has no effect, and names a rewrite. Where possible the check looks at the values, so that the same statement on other rows still runs.

## A write whose cascades change its subquery

The statement is replayed without effect, so that each row sees the cascades of the earlier ones. Beyond a budget, three fallbacks used to approximate that, and lists without `ORDER BY` or `LIMIT` were assumed to be read once.

Now a simple list and a list of group keys are checked in one pass, as before. Any other list is bound once for each state of the cascades. A replay that would read more than 4 million rows, plus 16 times those of the statement, is rejected.

| Option | Outcome |
|---|---|
| Reject every cascade into a table that a subquery reads | It rejects the ordinary `DELETE FROM users WHERE id IN (SELECT user_id FROM orders ...)`. |
| Run the list again as a subquery that is correlated with the target, as before | The replay must scan the whole target, so deleting 3 rows of a large table would exceed any budget. |
| **Bind the statement for each state** | The list stays uncorrelated and can drive lookups. Two files and the three fallbacks are deleted. |
| A budget of 2 million rows | It rejected the removal of 720 duplicates among 800 rows. |

**A wrong guess** was that reading everything first and reading everything for each row bound MySQL's answers. With lists of aggregates added to the generator, 1 of 2,400 random writes differed from both:
MySQL had materialized the list and evaluated `NOT EXISTS` for each row. A second replay now covers that mixture.

**Limit.** The replay follows `ORDER BY`, or the primary key. If MySQL reads the rows in yet another order, it can differ from two of its own plans that agree, and this server gives their answer.

**The purge of a table that references itself** is exempt: `DELETE ... ORDER BY id LIMIT n` deletes the rows of the plan that reads the key. MySQL's other plan sorts, and then stops at the first row that a cascade has deleted.
That happened in 1 of the same 2,400 writes. An error there [would reject every such purge](bugs/delete-limit-stops-early.md).

## An `UPDATE` with `IN` or `EXISTS`

If an assignment reads an earlier one's column, MySQL's join order decides between the old and the new value. That was rejected only for certain keys, and is now rejected for every statement that can match several rows.
With `ORDER BY`, MySQL has one plan, so that is the rewrite. The cost is that `SET qty = qty - 1, total = qty * price WHERE id IN (...)` needs it.

## `JSON_VALUE ... RETURNING DECIMAL`

MySQL keeps the digits beyond the scale, unless it reads the value from an index or a temporary table.

| Option | Outcome |
|---|---|
| Reject every value with such digits | One stored 19.990000000000002 would fail each read of its table. |
| Predict the temporary tables, as before | It differed for joins, rollups and windows. |
| **Reject only a use that depends on them** | A comparison is evaluated with and without the digits, and fails if the results differ. A group, a window or a list fails for such a value. |

A grouped aggregate of the call itself on one table, a plain output and arithmetic have one answer in MySQL, and keep it.

## Values that index entries hold

`JSON_VALID` of a bare number of over 17 digits was 0 in every table definition, because existing entries hold that value. A new key encoding was not needed: a `CHECK` and a stored column have no entry that must be found again, so they now compute MySQL's value.
An index keeps the old one, which no query reads. A virtual column keeps it for existing rows, and admits no new such row. The same holds for a comparison of the digits above.

## New rejections

Measured with the default seeds of `test/differential` and with `make frameworks`, against MySQL 8.4.2.

| Suite | Statements | Rejected by d859ed1e | Rejected now | Wrong answers before and now |
|---|---|---|---|---|
| `TestDifferential` | 9,001 | 1,065 | 1,065 | 0 and 0 |
| `TestWritesBesideOwnCascades`, with the added lists | 400 | 68 | 75 | 6 and 0 |

The four frameworks print the same as with MySQL. The code that decides these cases did not become shorter: the general checks are about as long as the predictions that they replace.

## Not changed

A stored -0 is still 0. A field is its own key encoding, so keeping the sign would change every comparison of stored bytes, and an error would reject `0 * -1`.
The digits of a quotient still follow a [prediction](../docs/expressions.md#known-differences-from-mysql) of MySQL's temporary tables.
