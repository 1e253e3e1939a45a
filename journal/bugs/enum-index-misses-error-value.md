# An index missed the error value of an ENUM

**Found by** the independent model tester of clients. With the member `''`, `state = ''` matched fewer rows with an index than without. MySQL's index misses the same rows.

**Cause.** `CountEqualMembers` omitted the error value, so the lookup read only the member's key.

**Fix.** It counts that value, and such a condition becomes a filter.

**Test.** `TestGateway/invalid_values`.

**Cost.** If the `ENUM` has the member `''`, a comparison with `''` uses no key. The independent model tester of SQL results measured 80 ms instead of 2 to 5 ms on 50,000 rows.
Reading both keys was not tried.
