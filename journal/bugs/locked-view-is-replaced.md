# `LOCK TABLES` on a view did not protect its definition

**Found by** an independent model tester, as a lead: `locked_view_is_replaced`.

**Symptom.** Another session replaced or dropped the view, and the holder then read the new definition. In MySQL that session waits.

**Cause.** A lock belongs to a table's descriptor, so locking a view locked only its tables.

**Fix.** That of [the same bug, found by reading](view-changes-under-table-lock.md).

**Test.** The script.
