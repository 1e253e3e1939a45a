# Subquery and join plans that changed results

## Problem

Random queries returned other rows than MariaDB 10.11, often only after `CREATE INDEX`. The differential test had too few subqueries and joins to
notice. Each cause below is a case in `internal/gateway/testdata/subqueries.sql`.

| Cause in the SQL engine | Correction |
|---|---|
| `NOT IN` becomes an anti join, which does not see NULLs through an index | A negated subquery is never a join |
| `IN (SELECT ...)` rounds to the subquery's type, and ignores collations and NULLs in rows | An own hashed operator |
| A hash join converts a key of several columns to the left types, and hashes it without collations | Own keys, shared with that operator |
| A hash key may contain a subquery on the other table | Such an equality is not a key |
| The join for `BETWEEN` loses filters | It is never chosen |
| `EXISTS` loses aggregates, repeats rows, or adds its equalities to the outer query | Only a plain `EXISTS` becomes a join |
| A correlated equality restricts a table below `LIMIT`, or looks up a number in a key on text | It stays a filter |
| Predicates on outer columns are moved out of a subquery | The rule is off |
| An `ENUM` is compared with a text column by position; `LIKE` without wildcards becomes `=` | Both are rewritten |

One cause was ours: the binary collations with which `UPDATE` detects a change also applied to its subqueries.

## Options

| Option | Result |
|---|---|
| Turn off all unnesting | Not chosen: `EXISTS` and `IN` would cost a round trip per row, or a full scan |
| Fork the engine | Not chosen: the causes are spread over its analyzer, its join planner and its executor |
| **Hide unsound predicates from its rules** | Chosen. The hidden forms are evaluated per row; I did not time them. |

## Wrong guesses

I suspected the batched lookups, the templates and the own sort and group operators. The random queries found no fault in them.

Several differences were MariaDB's. As a reference it needs tables without secondary keys and
`optimizer_switch = 'materialization=off,subquery_cache=off'`: otherwise it misses a NULL for a value outside the subquery's type, and reuses
a subquery's result for `'e'` and `'é'` under a binary comparison.
