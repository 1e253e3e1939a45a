# A view that joins on `CAST(... AS CHAR)` was unreadable

**Found by** an independent model tester: `view_with_cast_in_join_is_unreadable`.

**Symptom.** Under `utf8mb4_unicode_ci`, each read was error 1267. `> ALL` of such a cast was error 1235.

**Cause.** [The creator's collation](view-keeps-creator-collation.md) resolves a conflict only while the view is bound, and the planner bound the equality again for its hash table.

**Fix.** The planner then takes the keys from the bound condition. `ANY` and `ALL` accept that conflict in a view.

**Tests.** The script, and `testdata/view_collations.sql` of `TestGateway`.
