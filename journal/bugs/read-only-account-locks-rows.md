# An account with only `SELECT` could use `FOR UPDATE` and list the tables of `mysql`

- **Found by** the independent model tester of admitted limits (`read_only_account_blocks_writers`).
- **Symptom.** Eight such sessions raised an `UPDATE` from 4 ms to 1.9 s.
- **Cause.** The locking clause needed no privilege. The `mysql` database resolves for everybody, because account
  statements bind it.
- **Fix.** `FOR UPDATE` needs `UPDATE`, `DELETE` or `LOCK TABLES`, and a listing needs a privilege in its database.
  As in MySQL, `FOR SHARE` needs only `SELECT`, and can still delay writers.
- **Test.** `TestGateway/locking_privileges`.
