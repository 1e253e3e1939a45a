# An unsigned parameter counted as signed

**Found by** the independent model tester of the SQL fixes. A Go `uint` for an `UNSIGNED` id shortened a quotient elsewhere in the statement.

**Cause.** The decoder dropped the unsigned flag below 2^63. [The fix for mismatched parameters](mismatched-parameter-changes-others.md) made the sign matter.

**Fix.** The flag is kept. In about 650 comparisons with MySQL, that alone broke `? - date` with error 1690, so the parameter is a `DECIMAL` there.

**Test.** `TestGateway/repreparation`.

**Cost.** As in MySQL, a negative difference with such a parameter is error 1690. `CASE json WHEN ?` with one is error 1235.
