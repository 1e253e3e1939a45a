# A user variable determined a result type

**Found by** the independent model tester of applications. `ROUND(price, @digits)`, `STR_TO_DATE` and `TIMEDIFF` had other scales than in MySQL.

**Cause.** Binding read the value of a variable like that of a literal.

**Fix.** `variesByExecution` treats it like a parameter. Two other leads of that tester were confirmed. The default of `LAG(n, 1, ?)` kept its own type, so a string made the result sort as text; it now takes that of `n`.
`SELECT @b, @a INTO @a, @b` swapped the variables, where MySQL assigns `@a` before it reads it; that is error 1235.

**Test.** `TestGateway/application_queries`, `TestGateway/repreparation`.
