# A stored -0, integer types and a column name differ from MySQL (open)

**Found by** differential tests: `equal_values_have_other_forms`.

**A stored -0 is 0.** Two changes were built and compared with MySQL 8.4.2. Neither is kept.

| Attempt | Result |
|---|---|
| The field keeps the sign | Scans, joins and groups of rows were right. A primary key and a unique index held both zeros, and a lookup of 0 missed -0. |
| The field keeps the sign, and key parts drop it | Uniqueness and lookups were right. A covering read returned 0 where a scan returned -0, so an index changed the answer. The vectorized encoder of builds had to be disabled. |

The second attempt also needs the sign in each index entry, block scans that compare zeros by value (not tried), and a mark in the descriptor from cluster version 7 on: a worker of 23a1ea9f would build the first attempt's entries from a signed field.
Each omission is a missed row or a duplicate key, which is worse than a lost sign.

**Integer types** depend on MySQL's plan (measured). Here they are always those without a temporary table.

| Statement | Type in MySQL |
|---|---|
| `SELECT DISTINCT n > 0 FROM t WHERE id = 1` | `BIGINT`; `INT` with `IGNORE INDEX (PRIMARY)` |
| `SELECT ANY_VALUE(id) FROM t GROUP BY n` | `INT` through an index on `n`; `BIGINT` without |

**Fixed.** The column of `'a' 'b'` is named `a`. The parser drops the boundary, so `findFirstAdjacentString` reads it from the statement's text. The test is `testdata/item_forms.sql` of `TestGateway`.
