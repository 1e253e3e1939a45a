# An index missed the error value of an ENUM

**Found by** the independent model tester of clients. With the member `''`, `state = ''` matched fewer rows with an index than without. MySQL's index misses the same rows.

**Cause.** `CountEqualMembers` omitted the error value, so the lookup read only the member's key.

**Fix.** It counts that value, and such a condition becomes a filter.

**Test.** `TestGateway/invalid_values`.
