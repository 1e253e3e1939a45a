# `DELETE ... LIMIT` with a grouped list ignores its own cascade (open)

**Found by** an independent model tester: `limited_delete_ignores_cascade`. 23a1ea9f has it too.

**Symptom.** With `IN (SELECT MAX(...) ... GROUP BY ...) LIMIT 100`, a `DELETE` removes a row that MySQL keeps, if the cascade of an earlier row has changed the list. With a grouped `NOT IN`, it keeps a row that MySQL removes. The result is that of standard SQL.

**Cause.** `expandReplayedList` treats each list that it cannot expand as materialized. Under `LIMIT`, MySQL evaluated the list for each row with all four settings of `optimizer_switch` that the tester tried.
The generator of `TestWritesBesideOwnCascades` has neither form.

**No code was tried.** An error for each such list would reject a batched removal of duplicates. An exact replay evaluates the whole list again for each row, and `maxGroupedReplayCost` does not count the rows of unchanged tables that this reads.
