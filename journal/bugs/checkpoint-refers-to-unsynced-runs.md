# A power loss repeated checkpointed rows

- **Found by** an independent model tester (`power_loss_repeats_checkpointed_scan`).
- **Symptom.** After two stores had lost power, 64,000 of 210,000 scanned rows were scanned again, against a bound of 17,000.
- **Cause.** Stores [deferred the sync](../key-filters.md#runs-e49083f7) of up to 1 GiB of runs for 25 s, while checkpoints referred to them.
- **Fix.** The deferral is deleted: a store syncs a run before it acknowledges it. `--run-copies 1` still selects one unsynced copy.
- **Test.** The script, which now rescans no row.
