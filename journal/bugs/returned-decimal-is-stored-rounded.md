# `INSERT ... SELECT`, views and subqueries round `JSON_VALUE ... RETURNING DECIMAL` (open)

**Found by** an independent model tester: `returned_decimal_is_stored_rounded`. 23a1ea9f rejects `RETURNING`. [An earlier fix](four-rare-values-differ.md) missed these forms.

**Symptom.** For 1.495 as `DECIMAL(6,2)`, `INSERT ... SELECT` stores 1.500 in a `DECIMAL(9,3)` and 2 in an `INT`, where MySQL stores 1.495 and 1. Times 100, it is 150.00 through a view or a scalar subquery, and 149.50 in MySQL.

**Probable cause**, not traced. The output of a query is rounded to its scale.
