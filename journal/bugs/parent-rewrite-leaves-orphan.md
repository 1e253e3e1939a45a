# A deletion that waited for a rewrite left an orphan

- **Found by** the history recorder of an independent model tester, once. Another explained it: `parent_rewrite_leaves_orphan`. It needs no fault.
- **Symptom.** A child committed during the pause of its parent table's rewrite, and a waiting `DELETE` of the parent missed it.
- **Cause.** The deleter took its timestamp before it waited for the lease. The child's share marker was in the old keyspace, and the deleter wrote the new one.
- **Fix.** A write or locking read of an open transaction takes a timestamp after the table's `SwitchTimestamp`, and the transaction is not backdated past it. No writer of the old keyspace commits after that timestamp, so the statement sees them all.
  An autocommit statement already required a later one, and `SERIALIZABLE` repeats its search at the commit.
- **Test.** The script. The simulation does not run `sqltable`.
