# A locking read counted as a reread of columns that it did not return

- **Found by** an independent model tester: `partial_reread_loses_update`.
- **Symptom.** After a plain read of `balance` and another client's update, `SELECT id ... WHERE balance >= 0 FOR UPDATE` let a stale write commit. So did a locking read that returned no row.
- **Cause.** The reader counted the rows and columns that it fetched.
- **Fix.** The plan reports them after the query: the selected columns and those that equal a constant, and only if every locked row of that table is in the result.
- **Test.** The script, `TestGateway/serial_order` and `TestSerialOrder`.
- **Cost.** A reread through an expression, a joined derived table or the inner side of an outer join no longer avoids 1213.
