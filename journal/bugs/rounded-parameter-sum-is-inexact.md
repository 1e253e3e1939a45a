# Arithmetic on a rounded parameter was inexact

Found by the independent model tester of SQL results. 3bddb47 does not have it.

**Symptom.** A prepared `SET double_column = ROUND(?, 2) * ?` with `'1.10'` and 3 stored 3.3000000000000003. MySQL stores 3.3.

**Cause.** [The earlier fix](parameter-in-write-stores-other-value.md) made only the rounded parameter a `DECIMAL`. The one beside it still took the column's `DOUBLE`.

**Fix.** `propagateKind` gives `DECIMAL` to all parameters of an untyped call that contains `ROUND` or `TRUNCATE`. There is no cost.

**Failed fix.** Counting such a call as typed left `ROUND(-?, 2)` a `DOUBLE`.

**Test.** `TestGateway/assigned_parameters`.
