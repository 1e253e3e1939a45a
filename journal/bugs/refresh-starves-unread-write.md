# `DELETE` and `INSERT` of one key starve the write of an unread row

- **Found by** an independent model tester: `refresh_starves_unread_write`. A regression of [the fix for `REPLACE`](replace-starves-unrelated-write.md), which no release has.
- **Symptom.** Beside transactions that deleted a row and inserted it under the same key, one that read a row and incremented another got 1213 in 30 of 30 attempts.
- **Cause.** The read row counted as deleted and the written one as inserted, and every such pair conflicts.
- **Failed fix.** 180f694d let the row continue at its key within one commit, as with `REPLACE`. That [lost updates](one-commit-reinsertion-loses-updates.md), and was undone.
- **Not tried.** Such a row could continue only if it keeps a unique value, which would still starve tables without one. A transaction could take locks after repeated failures.
- **State.** Open.
