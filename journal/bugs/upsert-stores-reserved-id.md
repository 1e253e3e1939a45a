# An upsert stored an id that was reserved for another of its rows

- **Found by** a model tester's random comparisons with MySQL 8.4.
- **Symptom.** With the counter at 3, `INSERT INTO t (u) VALUES (1), (3) ON DUPLICATE KEY UPDATE id = 4` succeeded. MySQL gives 1869, also under `IGNORE`,
  and for `id = id` on a row of the same statement.
- **Cause.** The check was missing.
- **Fix.** An update that assigns the column fails if the value lies in the statement's interval and is not its own row's.
- **Not changed.** MySQL also reserves ids that no row needs: for rows with an explicit id, and in growing intervals for `INSERT ... SELECT`. It can therefore
  give 1869 in those forms, which got [a later fix](upsert-omits-id-conflict.md).
- **Test.** `TestGateway/id_allocation`.
