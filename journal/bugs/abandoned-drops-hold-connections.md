# Abandoned drops kept their connections and locks

Found by the independent model tester of [the acknowledgement of drops](absent-stores-accept-old-meta.md), which had caused it for drops: `abandoned_drops_hold_connections`.

**Symptom.** With three of five stores down, clients timed out in `DROP TABLE` and disconnected. Their table locks stayed, and their retries used up `--max-connections`.

**Cause.** The watchdog lets schema changes and account changes run to their end, and the wait for a majority of the stores has no end.

**Fix.** A disconnection ends that wait, as it ends the wait for a build. The change is committed by then.

A sibling was found by reading: an account statement without an effect did not wait. A retry of `DROP USER IF EXISTS` thus acknowledged a drop that most stores had not synced. It waits now.

**Test.** `TestDropsTakeEffectButNothingIsAcknowledgedWithoutMajorityOfStores`.

## Full disks

The same tester kept all disks at 0 free bytes (`drop_waits_on_exhausted_disks`). A drop then did not return, since no store could sync it.
The status advised starting or removing the running stores. It now names the disks: `TestStalledDisksAreNotReportedAsStoppedStores`.

The wait is the only sound answer. The reply promises that no old copy of meta can undo the drop, and only a write on a majority of the stores
[backs that promise](absent-stores-accept-old-meta.md). The drop takes effect in meta before the wait, so an earlier reply would free no more space.
A larger ballast does not help, since the other program takes each block that a store frees.

A prototype made a stalled store overwrite a preallocated file with meta's position. The script then passed on tmpfs, in one run. It was not completed:
a start would have to reconcile that file with the database and survive a torn write, and the list of replaced tables, which must be durable with the position,
has no fixed size. An error there would admit an old copy of meta. The gain is only the reply, since the ranges stay unavailable, and none on copy-on-write file systems.

The script fills the disks in stages, under tables with data. With one-row tables, 40 drops returned at 0 free bytes.

The stores now keep the space for that write allocated (`store/log_reserve.go`). It took four steps until the script passed:

| Step | Why the script still failed |
|---|---|
| Pebble's log keeps up to 1 MiB allocated beyond its end. | A flush started a new log, which got nothing. |
| A new log may start in one of four allocated spares. | The excisions of an earlier drop used them up. |
| A deleted log's space goes to a missing spare at once. | A flush waited for space, so no log was deleted, and each further excision started two. |
| An excision waits for the running flush. | It passed. |

The reserve is finite. While no flush completes, each drop takes a spare, and an idle store fills a log within hours (projected from its two writes per second).
