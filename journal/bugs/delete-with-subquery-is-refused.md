# A `DELETE` with a subquery on a table with replies was rejected

**Found by** an independent model tester: `delete_with_subquery_is_refused`. A regression of [an earlier fix](subquery-misses-cascade.md), in no release.

**Symptom.** `DELETE FROM posts WHERE NOT EXISTS (SELECT 1 FROM comments WHERE post_id = posts.id ...)` got 1235 once a comment had a reply, or if the subquery read a view.

**Cause.** `cascadeWatcher` knew only the chain of keys that had reached a row, and a reply is reached through its parent before its post. It also did not apply a subquery's conditions to the tables of a view.

**Fix.** `listKeyPaths` also lists the keys through which a changed row references the statement's row directly. A reply of another post still fails the statement.
The conditions apply within a view or a derived table that only selects, projects and joins. Of 2,160 random statements, most of them with cascades across posts, each gave MySQL's rows or 1235.

**Later.** This still rejected a cascade into a row of another parent that changed no result. [A replay](delete-with-exists-ignores-cascade.md) has replaced the check.

**Tests.** The script, and `testdata/cascaded_reads.sql` of `TestGateway`.
