# Wrong transaction state

**Found by** the independent testers of transactions and of admitted limits.

| Reproduction | Symptom and cause | Fix |
|---|---|---|
| `read_committed_shows_duplicate_unique_value` | A scan returned the transaction's own row and a newer commit's row with the same unique value. Only index reads checked for conflicts, and only on rows. | In a table with a unique index, every read but a single lookup by primary key first checks the written rows and the unique guards, and fails with 1213 as the commit would. |
| `next_isolation_survives_rollback` | `SET TRANSACTION` outlived `COMMIT`, `ROLLBACK` and `SET SESSION` if no table had been used. | Those statements clear it. |
| `failed_set_autocommit_takes_effect` | The commit of `SET autocommit = 1` ran after the statement's undo point, so its failure left autocommit on. | A failed `SET` restores all variables. |

**Cost.** Under `READ COMMITTED`, such a read repeats a lookup of each row and unique value that the transaction has written in that table.

**Test.** `TestGateway/transaction_state`.
