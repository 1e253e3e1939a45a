# A write through a join lost the update of a moved row

- **Found by** an independent model tester: `referenced_moved_row_loses_update`. [The fix of a starvation](join-write-starves-after-plain-read.md) had brought it back.
- **Symptom.** Another client changed a row and its primary key, a cascade followed, and a new row took the old key. A write through that reference overwrote the change.
- **Cause.** A search matched only rows in the statement's key spans. Those come from the latest values, so they lacked the snapshot's version of the row.
- **Fix.** The spans are ignored for a written row whose key the snapshot lacks. That only adds conflicts. They do not starve a retry, whose snapshot has the row. Undoing the spans would starve ordinary joins again.
- **Cost.** A read without a column of the primary key counts towards a table's 64 conditions again.
- **Test.** The script. The simulation does not run the spans, and no independent reader has checked this change.

That left two more lost updates, and [the searches were removed](moved-row-check-infers-moves.md).
