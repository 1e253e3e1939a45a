# An index build on a child table failed a `SERIALIZABLE` deletion of a parent

- **Found by** an independent model tester: `child_index_build_fails_serializable_delete`. It broke G8.
- **Symptom.** The transaction had read the parent table. A new index replaced the child's implicit one, and the transaction's `DELETE` got 1213.
- **Cause.** The search for children needs a snapshot at which the new index is complete. The other isolation levels repeat the statement at a new timestamp, but this one kept its snapshot.
- **Fix.** It advances the snapshot first, as it does after a wait for a row lock. That fails only if one of its reads has another result, which would have failed its commit too.
- **Test.** The script.
