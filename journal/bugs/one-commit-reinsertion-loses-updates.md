# Taking a reinsertion for an update lost updates

Found by an independent model tester in 180f694d, which no release has. That commit fixed [a lost update](refilled-key-loses-update.md) and [a starvation](refresh-starves-unread-write.md).

| Script | Symptom | Cause |
|---|---|---|
| `grouped_delete_loses_update` | 21 to 24 of 40 updates were lost. | An autocommit `DELETE` shared a commit group with another client's upsert of that key, and left neither a tombstone nor a mark. |
| `reordered_list_loses_update` | An update was lost after one transaction had deleted a list and inserted it in another order. | Without a unique value, each key counted as updated in place. |
| `replace_rotation_starves_unread_write` | 30 of 30 attempts got 1213. | A `REPLACE` that took another row's unique value marked both keys. |

**Fix.** The commit is undone, since it lost more updates than it saved, and `TestMovedRows` is as strict as before it. The three scripts pass, and a further attempt must keep them passing.

**Wrong guess.** `TestMovedRows` passed 15,000 histories on that commit, but had been edited with it. Its earlier form showed 4 lost updates in 1,600.
