# Inserts that waited for their `AUTO_INCREMENT` counter blocked other tables

- **Found by** an independent model tester: `waiting_counter_blocks_other_tables`. A regression of [the wait for a majority](recovered-meta-reissues-deleted-id.md), which no release has.
- **Symptom.** With four of seven stores dead and 600 waiting inserts, an insert into another table took 25 s, and a query of `information_schema.tables` 59 s (measured).
- **Cause.** Each waiting insert kept an admission slot, and the listing needed the lock that the first of them held.
- **Fix.** The statement that waits for the stores yields its slot. After 400 ms so do those behind it, and a listing reads the counter from meta, as a gateway without a block does. The two statements then took 0.1 s at most (measured).
- **Safety.** Values are still taken only under the lock, and after the same wait.
- **Rejected.** Yielding every slot at once would suspend admission control once per margin. An explicit id below the counter must still wait, since no majority may have recorded that counter yet.
- **Test.** The script.
