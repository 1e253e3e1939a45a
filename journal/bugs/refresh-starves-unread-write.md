# `DELETE` and `INSERT` of one key starved the write of an unread row

- **Found by** an independent model tester: `refresh_starves_unread_write`. A regression of [the fix for `REPLACE`](replace-starves-unrelated-write.md), which no release has.
- **Symptom.** Beside transactions that deleted a row and inserted it under the same key, one that read a row and incremented another got 1213 in 30 of 30 attempts.
- **Cause.** The read row counted as deleted and the written one as inserted, and every such pair conflicts.
- **Fix.** Within one commit the row continues at its key, as with `REPLACE` ([row identity](../row-origins.md#row-identity)). A unique value that it has taken from a read row still conflicts.
- **Not chosen.** To require an equal unique value would still starve tables without one. A mark that the trace follows to the same key would reach the limit of 64 moves on a hot row.
- **Cost.** One commit that deletes a row, stores its values under another key and uses the first key again moves no row, unless a unique value shows it. `TestMovedRows` now generates that only with a unique index.
  Separate commits for `DELETE` and `INSERT` still conflict, because earlier scripts would otherwise lose updates.
- **Test.** The script, `TestGateway/serial_order` and `TestMovedRows`. Of that test's 1,600 histories, the previous code loses an update in 7 and gives a needless 1213 in 24 (measured).
