# A `REPLACE` that archives unique values starves the write of an unread row

- **Found by** an independent model tester: `archiving_replace_starves_unread_write`. A regression of [the fix of a lost update](refilled-key-loses-update.md), which no release has.
- **Symptom.** One `REPLACE` kept rotating two tokens and storing the previous ones under new ids. A transaction that read one row and incremented the other got 1213 in at least 25 of 30 attempts.
- **Cause.** Both keys pass a unique value to a new key, so the read row counts as removed and the written one as inserted. Every such pair conflicts.
- **Why no exemption is safe.** The statement equals one that moves two rows and refills their keys, which lost an update without the marks.
  Recording the former key instead of a mark was not built: it would not cover a client that inserts the read row again under the written key.
- **State.** Open, since the lost update is worse.

[The rule that replaced origins](../lost-updates.md) has since fixed the script: an increment overwrites nothing, and no index takes part in the check.
