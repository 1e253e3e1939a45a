# A rounded parameter beside an integer lost digits

**Found by** an independent model tester, as a lead.

**Symptom.** A prepared `TRUNCATE(?, 8) / 7` with the integer 3 gave 0.4286, where MySQL gives 0.428571428571. `ROUND(?) / ?` was a `DOUBLE`.

**Cause.** `ROUND` of a parameter counted as untyped, with [an exception](rounded-parameter-sum-is-inexact.md) only for a floating-point context.
MySQL makes its operand a `DECIMAL` at once, and then treats the call like any other `DECIMAL`.

**Fix.** Binding does the same, which replaces the exception. The earlier attempt at this failed because it did not pass the type on to `-?` or `? + ?` inside the call.

**Not covered.** A string with a fraction for another, integer parameter makes MySQL prepare again with the declared types. That [is not modelled](four-rare-values-differ.md), so `ROUND(?, 6) / (n + ?)` with 3 and `'1.5'` has more digits than MySQL's.

**Test.** `checkParameterTypes` in `test/differential`.
