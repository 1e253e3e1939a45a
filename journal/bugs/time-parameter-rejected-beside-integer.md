# A date for a TIME was rejected beside an integer parameter

**Found by** the independent model tester of the SQL fixes. `opens = ? AND created < NOW() - INTERVAL ? DAY` and `SET opens = COALESCE(?, opens)` gave error 1235.

**Cause.** [The fix for mismatched parameters](mismatched-parameter-changes-others.md) knew no derived type for an `INTERVAL` or a bit operator, and ignored that a `TIME` column drops the date.

**Fix.** Binding records both.

**Test.** `TestGateway/repreparation`, `TestGateway/converted_parameter_types`.

**Wrong guess.** That a bit operator derives a signed integer. It derives the type of its other operand.

**Not fixed.** An integer parameter of another function, such as `LEFT`, still causes the documented error.
