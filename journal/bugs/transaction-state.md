# Wrong transaction state

**Found by** the independent testers of transactions and of admitted limits.

| Reproduction | Symptom and cause | Fix |
|---|---|---|
| `read_committed_shows_duplicate_unique_value` | A scan returned the transaction's own row and a newer commit's row with the same unique value. Only index reads checked for conflicts, and only on rows. | An index read also checks the unique guards. Any other read compares its rows with the unique values that the transaction has written, and fails with 1213 as the commit would. |
| `next_isolation_survives_rollback` | `SET TRANSACTION` outlived `COMMIT`, `ROLLBACK` and `SET SESSION` if no table had been used. | Those statements clear it. |
| `failed_set_autocommit_takes_effect` | The commit of `SET autocommit = 1` ran after the statement's undo point, so its failure left autocommit on. | A failed `SET` restores all variables. |

The first fix reread all written rows before every scan. The tester of that fix showed that batches of updates then took quadratic time
(`read_committed_range_writes_are_quadratic`). The comparison now sends no request.

**Cost.** A `READ COMMITTED` transaction keeps a hash of each unique value that it writes, and encodes those of the rows that it then reads.

**Test.** `TestGateway/transaction_state`.
