# An update was lost after a `REPLACE` that shifted rows

- **Found by** an independent model tester: `shifting_replace_loses_update`.
- **Symptom.** A transaction read `(1, 'a', 10)`. Another ran `REPLACE ... (3, 'b', 20), (2, 'a', 110), (1, 'n', 0)` and renamed `a`. The first wrote 11 over 110 and committed.
  So it did after `REPLACE ... (9, 'a', 110), (1, 'n', 0), (9, 'z', 110)`.
- **Cause.** [The previous fix](refilled-key-loses-update.md) marked a key only if the final owner of its unique value had a new key.
- **Fix.** `findRefilledKeys` starts at the new keys, and marks each key whose former unique value one of them has received, also in a row that the statement has overwritten. It repeats that for each marked key.
- **Safety.** Every previous mark remains. A further one makes its key count as removed and its row as inserted, as `DELETE` and `INSERT` would, which only adds conflicts. No clock, retry or stored format is involved.
- **Cost.** The [needless conflicts of such a statement](archiving-replace-starves-unread-write.md) now concern every row of the shift, as when a new row displaces the unique ranks of others.
  A `REPLACE` of both new and existing keys encodes the unique values of its new rows once more (not measured).
- **Test.** The script and `TestRefilledKeys`, in which the previous code loses an update in 3 of 600 histories (measured). The simulation does not run `sqltable`; its scenario for `replacement_mark` covers the use of the mark.

## The exchange

[The rule that replaced origins](../lost-updates.md) has fixed this.

`exchanging_replace_loses_update`: the value passes between two existing keys, and changes again before the reader commits. Neither the marks nor the values then relate the two rows.
180f694d marked both keys, which [starved writers beside a rotation of ranks](one-commit-reinsertion-loses-updates.md) and was undone. An exchange of rows and a rotation of their ranks can be the same statement.
Marking only the transfers that form no cycle was not tried. It would cover the script's second case alone.
