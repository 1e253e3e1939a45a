# An upsert updated another row than MySQL

**Found by** an independent model tester of clients: `upsert_searches_unique_keys_in_other_order`, `upsert_duplicate_error_lacks_entry`.

**Symptoms.** A row that collided with two rows in two unique keys updated the other one. A duplicate caused by the update had no "Duplicate entry" text, which ORMs parse.

**Causes.** The keys of column definitions preceded all others, and a prefix of the column's whole length counted as a prefix. MySQL 8.4 also ranks an expression by
its own inference of nullability, and searches an index that was added in place last, until the table is rebuilt. The error was the engine's.

**Fix.** Keys keep the order of the statement's text, and a whole prefix is none. Where the order depends on a function or on that history, an upsert that collides with two different rows
is error 1235. Following the history was rejected because a dump does not preserve it. Existing tables keep the order that `SHOW CREATE TABLE` prints. The error has MySQL's text.

**Failed attempt.** Rejecting every collision with an expression key broke the case `UNIQUE ((b + 1))` of `testdata/assignments.sql`. Sums, differences and products are now ranked.

**Test.** `testdata/duplicate_order.sql` of `TestGateway`.

**Cost.** On such a table, an upsert whose duplicate differs from the new row in the second key makes one more lookup.
