# A parameter in a write stored another value than in MySQL

**Found by** the independent model tester of clients. 3bddb47 had the first two right.

| Assignment | Cause | Fix |
|---|---|---|
| `ROUND(?, 2)` of `'1.005'` to a `DOUBLE` stored 1 | `propagateKind` passed the column's type through `ROUND` and `TRUNCATE`. | Their parameter stays a `DECIMAL`. |
| `TRIM(?)` of a `BLOB` with `é` to latin1 stored `Ã©` | The result was a binary string. | A string function of such parameters is assigned as UTF-8. |
| `CASE ... THEN ?` of `'1'` to a `BIT` stored 49 | MySQL parses that text as a number. | Error 1235 |

**Test.** `TestGateway/assigned_parameters`.

**Tried and undone.** `UPDATE ... WHERE n = ''` fails with 1292, and in MySQL succeeds. Without the warning for a blank literal, 76 cells of `TestMatrix` differed, all with a parameter. That removed the comparison of integers with strings from `accepted.txt`.

**Not tried.** MySQL skips an `UPDATE` to an equal JSON document with other number types. `assignFields` compares bytes, and would have to decode both documents. Both were [decided later](further-sql-differences.md).
