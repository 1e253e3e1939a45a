# `DELETE` and `INSERT` of one key starve the write of an unread row

- **Found by** an independent model tester: `refresh_starves_unread_write`. A regression of [the fix for `REPLACE`](replace-starves-unrelated-write.md), which no release has.
- **Symptom.** Beside transactions that deleted a row and inserted it under the same key, one that read a row and incremented another got 1213 in 30 of 30 attempts.
- **Cause.** The read row counted as deleted and the written one as inserted, and every such pair conflicts.
- **Failed fix.** 180f694d let the row continue at its key within one commit, as with `REPLACE`. That [lost updates](one-commit-reinsertion-loses-updates.md), and was undone.
- **Second failed fix.** A pair was exempt only if the read row and the written one had both kept their primary key and all of their unique values. The script passed, but the second case of `reordered_list_loses_update`
  lost an update: its unique value belongs to the position, and not to the item. It was not committed.
- **Why no exemption is safe.** A refresh of two rows and an exchange of their contents can leave the same versions. Only the client knows which it has meant.
- **Not built.** Locks after repeated failures would lose no update. But they must be held from the snapshot on, before the gateway knows whether the transaction is a retry or writes at all, so plain reads would block writers.
- **State.** Open. With a `SELECT * ... FOR UPDATE` of the written row before its write, the script has no conflict in 30 attempts (measured).

[The rule that replaced origins](../lost-updates.md) has since fixed the script: an increment overwrites nothing, and no index takes part in the check.
