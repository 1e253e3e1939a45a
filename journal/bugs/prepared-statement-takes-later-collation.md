# A prepared statement took a later collation, and a rejected write ended `READ ONLY`

**Found by** an independent model tester: `session_state_differs`. The collation of a variable was an admission in [an earlier review](../dependency-and-safety-review.md).

| Symptom | Cause | Fix |
|---|---|---|
| After `SET NAMES`, a prepared `'a' = 'A'` changed its result. | A handle kept its database and `sql_mode`, but not its collation. | `EnterCollation` applies that of the preparation to a query or a write, which is then not forwarded. |
| `EXECUTE ... USING @binary_collated` compared by that collation. | The parameter had the variable's type. | It has the statement's collation, as in the binary protocol. |
| The retry of a write that `SET TRANSACTION READ ONLY` had rejected committed. | The rejection used up the setting. | It keeps it. |

**Tests.** The script, and `testdata/application_forms.sql` of `TestGateway`.
