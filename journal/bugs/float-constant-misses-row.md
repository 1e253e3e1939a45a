# A `FLOAT(M,D)` did not equal the parameter that was stored in it

- **Found by** an independent model tester (`float_parameter_misses_row`).
- **Symptom.** `price = ?` missed the stored 19.99, and `DELETE ... WHERE price <> ?` deleted it. So did a string, a `DOUBLE`, and a `DECIMAL` literal with more digits than a `FLOAT` holds.
- **Cause.** In a condition, MySQL converts a literal or a parameter to the type of the column, unless rounding to D digits changes that `FLOAT`. It does not in the select list, where the comparison matrix is recorded.
- **Fix.** `NewCondition` converts such constants. `CHECK` constraints and index expressions keep their meaning.
- **Wrong guesses.** The first was to give a parameter the tolerance of a `DECIMAL`, but 19.992 does not match in MySQL. Converting constants with at most D digits differed from MySQL for large values, where the `FLOAT` is coarser than D digits.
- **Tests.** `TestGateway/float_parameters` and `client_sessions`. Once, 150 random values in 12 forms agreed with MySQL 8.4.
- **Further forms** (`scaled_float_misses_row`, `TestGateway/scaled_floats`). MySQL also converts in `constant IN (SELECT column ...)`, in `BETWEEN` with two equal literals, for a subquery without a table, and in a conjunct `column IN (SELECT constant FROM ...)`. So does this now. Trying to break that showed that `NOT BETWEEN` is not rewritten to an equality, which had also been wrong for `DECIMAL` literals.
- **Regression.** An independent model tester found that the first fix also converted for an aggregate, and a string literal in the `ON` of an outer join (`float_constant_is_converted_for_aggregate`). MySQL does neither, so both are excluded. It also skips an inequality there, and treats an inner join inside an outer one alike, but converts fully once `WHERE` makes the join an inner one. Here only a comparison of a bare column does that.
