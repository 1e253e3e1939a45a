# An upsert succeeded where MySQL gives 1869

- **Found by** a model tester's random comparisons with MySQL 8.4; the remainder of [an earlier bug](upsert-stores-reserved-id.md).
- **Symptom.** With the counter at 3, `INSERT INTO t VALUES (NULL, 1), (50, 3) ON DUPLICATE KEY UPDATE id = 4` succeeded.
- **Cause.** The check used the ids that the statement had taken. InnoDB reserves one for each row of `VALUES`, and 1, 2, 4 and so on for a query.
- **Fix.** `conflictInterval` computes InnoDB's interval without reserving it, so no more ids are used up.
- **A first attempt** did only that, and 13 of 500 random upserts still had another error code than in MySQL. An id that the update had stored made
  the statement skip all lower ones, whereas MySQL first exhausts its interval. The statement now does too, which left 3 of 629.
- **Not changed.** In those three, MySQL generates an id that the statement's own update has stored, and updates that row instead of inserting.
  Here a generated id never equals a stored one. MySQL also advances its counter for an explicit id that an `INSERT ... SELECT` does not store,
  which [could exhaust the column](auto-increment.md).
- **Test.** `TestGateway/id_allocation`, and the script `upsert_omits_id_conflict`.
