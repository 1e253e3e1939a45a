# `INSERT ... SELECT`, views and subqueries round `JSON_VALUE ... RETURNING DECIMAL` (open)

**Found by** an independent model tester: `returned_decimal_is_stored_rounded`. 23a1ea9f rejects `RETURNING`. [An earlier fix](four-rare-values-differ.md) missed these forms.

**Symptom.** For 1.495 as `DECIMAL(6,2)`, `INSERT ... SELECT` stores 1.500 in a `DECIMAL(9,3)` and 2 in an `INT`, where MySQL stores 1.495 and 1. Times 100, it is 150.00 through a view or a scalar subquery, and 149.50 in MySQL.

**Cause.** The output of a query is rounded to its scale unless `isQuotient` reports further digits, and that knows only the division.

**Failed attempt.** With the call added to `isQuotient`, `INSERT ... SELECT`, a derived table and a subquery had MySQL's values. But ordinary statements then got a quotient's error 1235, even for a stored 1.49:
`INSERT ... SELECT DISTINCT` into a wider `DECIMAL`, and a condition on a derived table that groups by the value. A fix needs the digits without those errors.
