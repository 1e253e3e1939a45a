# `LOCK TABLES` on a view does not protect its definition (open)

**Found by** an independent model tester, as a lead: `locked_view_is_replaced`.

**Symptom.** Another session replaces or drops the view, and the holder then reads the new definition. In MySQL that session waits.

**Cause.** A lock belongs to a table's descriptor. Locking a view locks its tables, and a view's own descriptor has no locks.

**Not attempted.** `WriteView` and `DropViews` would have to wait for, and be conditional on, the locks of the view's tables; or the holder would have to keep the definitions that it has locked.
