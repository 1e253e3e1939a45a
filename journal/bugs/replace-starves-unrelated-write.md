# `REPLACE` starved the write of an unrelated row

- **Found by** an independent model tester: `replace_starves_unrelated_write`. A regression of [row origins](../row-origins.md), which no release has.
- **Symptom.** Beside a client that kept a table current by `REPLACE`, a transaction that read some rows and wrote another got 1213 in 30 of 30 attempts.
- **Cause.** `REPLACE` counted as a deletion and an insertion. One equal value in any column of a read and a written row then counted as a move, and 100 rows always have one.
- **Fix.** The comparison of columns is deleted, and the journal now defines [row identity](../row-origins.md#row-identity). `REPLACE` under an existing primary key is an update.
- **Not chosen.** To require one commit for both rows would starve beside a `REPLACE` of many rows. To ignore `DELETE` and `INSERT` would lose the updates of three earlier scripts.
- **Cost.** Two `REPLACE`s that exchange a value without a unique index no longer count as a move, like two such `UPDATE`s. Three cases of `serial_order.sql` had required that, and now have a unique index.
  The tester's fuzzer, which regards such a value as the identity, reports 10 lost updates in 2,742 histories, and none in 3,601 without that exchange (measured).
  A read row and a written one that are both deleted and inserted again now always conflict, where the comparison let some pairs commit.
- **Test.** The script, `TestGateway/serial_order` and `TestMovedRows`. Of that test's 1,600 histories, the previous code loses an update in 29 and gives a needless 1213 in 56 (measured).
