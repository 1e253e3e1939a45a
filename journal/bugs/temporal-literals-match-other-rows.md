# Date and year literals matched other rows than in MySQL

**Found by** the independent model tester of clients. `date >= '2020-01-01T00:00:00-05:00'` missed that day, and `year IN ('20', '21')` matched nothing.

**Cause.** Literals were converted as parameters are. MySQL ignores the offset of a literal beside a `DATE`, and expands such years.

**Fix.** The offset is ignored outside a `CHECK` or an index. The list is error 1235, as `=` already was; that includes 6 cells of `TestMatrix` that had agreed.

**Not fixed.** MySQL 8.4.2 contradicts itself in the remaining cases, so they are only documented:

| Condition | One answer | The other |
|---|---|---|
| `time = @v` with `'10:00'` | No row | The row, with an index |
| A zero `TIMESTAMP` `> '1970-01-01'` | True in `WHERE` | False in the select list |
| A `DATETIME` and a literal with an offset | `=` applies the offset | `IN`, `BETWEEN` and `CASE` ignore it |
| A `DATE` `BETWEEN` such literals | Ignores the offset | Misses rows, with an index |

**Test.** `TestGateway/temporal_literals`.
