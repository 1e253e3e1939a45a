# `INSERT ... SELECT`, views and subqueries rounded `JSON_VALUE ... RETURNING DECIMAL`

**Found by** an independent model tester: `returned_decimal_is_stored_rounded`. 23a1ea9f rejects `RETURNING`. [An earlier fix](four-rare-values-differ.md) missed these forms.

**Symptom.** For 1.495 as `DECIMAL(6,2)`, `INSERT ... SELECT` stored 1.500 in a `DECIMAL(9,3)` and 2 in an `INT`, where MySQL stores 1.495 and 1. Times 100, it was 150.00 through a view or a scalar subquery, and 149.50 in MySQL.

**Cause.** The output of a query is rounded to its scale unless `isQuotient` reports further digits, and that knows only the division.

**Failed attempt.** With the call added to `isQuotient`, ordinary statements got a quotient's error 1235, even for a stored 1.49: `INSERT ... SELECT DISTINCT` into a wider `DECIMAL`, and a condition on a derived table that groups by the value.

**Fix.** `returned_digits.go` adds a hidden item with all digits to a merged derived table or a scalar subquery, and converts the value inside the query of an `INSERT` or a `UNION`. It rejects nothing. Where MySQL uses a temporary table, the rounded value applies as before.
A comparison still reads the rounded column. The first version did not, and `ONLY_FULL_GROUP_BY` then rejected `SELECT p, COUNT(*) ... WHERE p = 2.2`.

**Open**, under `returned_decimal_is_rounded_early`: comparisons, and a view's value under `WITH ROLLUP` or under a `GROUP BY` that MySQL reads from the view's key.

**Tests.** The script, and `testdata/typed_json_values.sql` of `TestGateway`.

**Later.** [One rule](../plan-dependent-answers.md) has closed what this entry leaves open.
