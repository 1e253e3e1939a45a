# Session values read in another order

Covers `session_values_read_in_other_order`, which an independent tester of clients found. `checkConversions` in `test/differential` compares each case with MySQL.

| How it showed | Cause | Fix |
|---|---|---|
| A multi-row upsert with `LAST_INSERT_ID(x)` in its rows and in its update left the value of the update, not of the last row. | All rows of a batch were evaluated before the first was inserted. | Such a statement has no batches, and so takes a round trip for each row. If it must buffer rows to give them consecutive ids, it fails with 1235. |
| `SET sql_mode = '', @saved = @@sql_mode` saved the new mode. | Only user variables were read before the first assignment. | System variables are too. |
| `SET @names = 'Ann'` failed with 1231. | The engine recognizes `SET NAMES` and `SET CHARSET` by the name alone. | It receives those two names with their `@`. |
