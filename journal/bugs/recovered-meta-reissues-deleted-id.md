# `recover-meta` issued the `AUTO_INCREMENT` value of a deleted row again

Found during [the fix for range ids](recovered-meta-reissues-range-ids.md): `recovered_meta_reissues_deleted_id`.

**Cause.** A reservation advanced no position, so the stores accepted a survivor without it. A row that still exists stops the value by its key; a deleted one does not.

**Fix.** A recovery raises each counter `c` to `f(c)`, before any gateway is served. A gateway uses a block only if it ends at or below `f(p)`, for a counter `p` of its own that the stores have persisted; otherwise it waits for them.
The margin is `1024 + c/16`, but at most a quarter of the distance to the next limit of any integer type. So meta needs no types, and exhausts none.

**Safety.** The stores accept only a survivor that has the write of `p`, so its counter is at least `p`, and `f` is monotonic. Only a failed statement lowers a counter, and only its gateway's own last write; that gateway then forgets `p`.
Gateways restart after a recovery. The raise precedes the recovery's fence and the new leader's persisted position, so an interrupted one is repeated, and a later survivor has it. No clock matters.
The simulation never restores etcd, so the tests are directed.

| Rejected | Why |
|---|---|
| Waiting for the stores at every block | Each insert into a small type would sync every store, and they would refuse almost every survivor that lags. |
| Continuing after the greatest key with any version | Stores have no such read, and garbage collection removes the version. |

**Cost.** A gateway waits for a sync on a majority of the stores at its first block of a table, about 30 times below the value 256, and then once per margin. A recovery leaves a gap.

**Limits.** `accept-old-meta` still continues after the table's greatest value, since no disk bounds what an old copy has missed. A gateway or meta node of 23a1ea9f keeps the bug until it is upgraded.

**Tests.** The script, `recovered_meta_reissues_id_beyond_margin`, `TestEachRecoverySkipsSequenceMarginsOnce`, `TestSequenceMarginIsMonotonicAndExhaustsNoType` and `TestSequences/recovery_margin`.

## The live stores did not suffice

A lead from reading, reproduced by a model: `minority_records_auto_increment`.

**Symptom.** Two of three stores were cut from meta, and committed the ids 2 to 501. The third then died with two meta nodes. The two confirmed a survivor that lagged, and the next id was 33.

**Cause.** While most stores counted as dead, the wait covered only the live ones, as for range ids and drops. The lead had assumed stopped stores, but one that meta takes for dead can still serve gateways.

**Fix.** The wait needs a majority, as an acknowledged schema change does. That intersects every set of stores that can confirm a survivor, so the safety argument above holds without an exception.
It ends after a minute with error 1205, also for the statements that are queued behind it, and the gateway then keeps its previous block.

| Rejected | Why |
|---|---|
| Accepting the live stores if they hold a quorum of the table's ranges | They too can serve without reaching the recovered meta, which then never hears their refusal. |
| A recovery that waits for all stores | It would wait for each dead store, and the removal of the only one with the counter would repeat the values anyway. |

**Cost.** While no majority of the stores can sync a position, a table whose ranges are available takes inserts only up to the margin, and none through a gateway that has not used it yet. Before, they waited about 3 s.
Other inserts into that table through the gateway queue behind a waiting one, and [nothing else does](waiting-counter-blocks-other-tables.md). Each wait also reads one key of meta.

**Test.** The script.
