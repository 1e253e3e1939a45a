# A table with 520 child tables could not be changed

- **Found by** an independent model tester (`parent_of_many_tables_exceeds_etcd_limit`).
- **Cause.** A publication has two conditions per child, and a rename four operations. The meta nodes set etcd's limit for each to 1,024.
- **Fix.** The limit is 16,384; work that can be divided keeps batches of 1,024. The children are read in parallel, since that happens within a pause.
  Only the member that receives a request checks the limit, so no version gate is needed. The rejection by a member of 23a1ea9f is now a definite error.
- **Rejected.** One key per parent that every change of a child writes needs a version gate and a new safety argument, and does not help a rename. A condition on the prefix of all tables conflicts with every other change.
- **Remains.** A rename with over 4,000 related tables, and other changes with over 8,000, fail without effect.
- **Tests.** The script, `TestParentOfManyTablesIsChanged` and `TestTransactionLimits`.
