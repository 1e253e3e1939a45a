# A nested view had the wrong `CURRENT_USER()`, and `EXPLAIN` showed a view's text

**Found by** an independent model tester: `nested_view_has_invoker_as_current_user` and `explain_reveals_view_definition`.

**Symptom.** An `INVOKER` view below a `DEFINER` view selected the rows of the session's account with the definer's privileges. An account without `SHOW VIEW` read a view's literals in its plan.

**Cause.** The function read the session when it was evaluated. `EXPLAIN` checked only `SELECT` on the inner tables.

**Fix.** In a view, the function is bound to the account whose privileges the view has. `EXPLAIN` requires `SHOW VIEW` on every view that it opens. Without that privilege, an error that would quote the query of an invalid view is 1356.

**Test.** The scripts, and `testdata/views.sql` of `TestGateway`.

**Cost.** None.
