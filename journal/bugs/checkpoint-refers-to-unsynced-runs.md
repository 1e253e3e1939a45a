# A power loss repeated checkpointed rows

- **Found by** an independent model tester (`power_loss_repeats_checkpointed_scan`).
- **Symptom.** After two stores had lost power, 64,000 of 210,000 scanned rows were scanned again, against a bound of 17,000.
- **Cause.** Stores [deferred the sync](../key-filters.md#runs-e49083f7) of up to 1 GiB of runs for 25 s, while checkpoints referred to them.
- **Fix.** The deferral is deleted: a store syncs a run before it acknowledges it. `--run-copies 1` still selects one unsynced copy.
- **Test.** The script, which now rescans no row.

**Cost.** Measured with `rangefill bench --scenario SCENARIO --rows 100000000 --baseline-duration 2s` on a 32-core AMD EPYC virtual machine, alternating.

| Scenario | Deferred syncs (2de2e550), s | Synced runs (cbd8b6cc), s | Medians |
|---|---|---|---|
| `calm` | 2.55, 1.95, 1.84 | 2.10, 2.16, 2.07 | +8%, within the first range |
| `live` | 5.57, 5.47, 4.22 | 6.25, 6.62, 7.02 | +21% |

The latency guard held in all `live` runs before, and in two of three after; the other had a read p99 of 11.9 ms against 6.1 ms.
The ETA's factor for short scans was fitted with deferred syncs, and was not fitted again.
