# `FOR UPDATE` in some subqueries took no lock

**Found by** an independent model tester: `unvisited_subquery_loses_locking_clause`.

**Symptom.** In `SUBSTRING('literal' FROM ...)` or a `WINDOW` clause, a subquery's locking clause, its privilege check and its index hints were skipped, and `AS OF` panicked.

**Cause.** The parser's `Walk` omits those children. Four callers used it, and two had their own traversals.

**Fix.** All use `sqlparse.Walk`, which finds children by reflection. The test for a recursive common table and the search for subqueries in `SET` had the same gap.

**Test.** The script. `TestWalkVisitsEveryChild` fills every field of every kind of node, and `TestWalkedNodesHaveEveryExpression` compares those kinds with the parser's source.

**Cost.** Reflection in the parse of each statement that the plan cache does not serve; not measured.
