# A parameter of the wrong type changes the others in MySQL

**Found by** the fuzzer, with seeds 8400224 and 9100553. `NOT (time <= ?)` with `'1999-12-31 23:59:59'` missed rows that MySQL returned.

**Cause.** The second statement also compared a `BIGINT UNSIGNED` with a signed parameter. If one parameter does not fit its derived type, MySQL prepares the statement again with the declared types.
It then compares the `TIME` as a `DATETIME` of today, and no longer widens an integer beside a `DECIMAL` to 30 fractional digits.

**Fix.** Binding records whether each parameter fits. Afterwards, a date beside a `TIME` is error 1235 unless all are known to fit, and a statement with a widened number and a mismatch is bound again with the declared types.
The rejection is not unconditional, because drivers send a `DATETIME` for a `TIME`.

A comparison of 3,328 combinations of column, expression and value, each beside a mismatched parameter, had 100 differences. It also showed that MySQL reads 130000 in `date + ?` as a date, truncates `'13.5'` beside a `YEAR`,
and matches no `TIME` parameter in `FIELD` of a string. Those are error 1235 now. [The rest](values-differ-from-mysql.md#not-fixed) are trailing zeros, and lists that miss an equal time.

**Wrong guess.** That the derived type of every parameter is needed before any is bound. A second binding is enough.

**Test.** `TestGateway/repreparation`.

**Cost.** Such a statement is bound twice. A plan with a date for a `TIME`, or with a number added to a date, is not reused.
