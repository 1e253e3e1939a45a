# A slow store blocked repairs, and a lossy one was not found

Found by an independent model tester.

| Script | Symptom | Cause | Fix |
|---|---|---|---|
| `recovered_store_stays_slow` | A store whose disk had recovered stayed slow, and received no repair. | Only new syncs replaced its samples, and an idle store has none. | A slow store forgets its samples after 10 s without a sync. |
| `repair_excludes_slow_store` | A range kept two replicas, because the only receiver paused repeatedly. | The planner considered no slow store. | A repair or a drain takes one if no other can receive the replica. |
| `lossy_store_keeps_leaders` | One of three stores lost 10% of its packets in both directions, and kept its leaders. | Its peers retransmitted to it, so their own shares were high too. | A store omits its worst connection from its share. |

Expiring the samples of every idle store was rejected: where all disks are slow, the idle stores would make the busy ones look slow.
A median over the connections was too, since with hundreds of peers most carry no segment in a sample.

**Tests.** The scripts, `TestIdleStoreStopsCountingAsSlow` and `TestSlowStoreReceivesRepairOnlyIfNoOtherCan`.
