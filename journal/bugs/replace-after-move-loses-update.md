# An update was lost if a `REPLACE` followed the move of its row

- **Found by** an independent model tester: `replace_after_move_loses_update`. 23a1ea9f loses it too.
- **Symptom.** Another client moved a read row to a deleted row's key, and changed it there by `REPLACE`. A write through a join overwrote that change.
- **Cause.** The `REPLACE` counted as an insertion, so the trace ended above the move, and no column had kept its value.
- **Fix.** It counts as an update, so the trace passes it: see [row identity](../row-origins.md#row-identity).
- **Cost.** None.
- **Test.** The script and `TestMovedRows`.
