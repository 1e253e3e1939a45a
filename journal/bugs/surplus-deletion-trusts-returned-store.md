# The owner deleted the run copies that it had just restored

- **Found by** an independent model tester (`restored_run_copy_is_deleted`).
- **Symptom.** A store returned without its runs, every restored run had one copy again, and the death of another store repeated a fifth of the scan.
- **Cause.** The returned store counted as a holder because the record listed it.
- **Fix.** Each round audits the runs that have a surplus. A copy is deleted only if all that remain were read in that round; no answer counts as no copy.
- **Safety.** The rule only deletes less than before. A run without a copy is still recomputed.
- **Tests.** The script and `TestRestoredRunCopiesRemainIfAStoreReturnsWithoutItsFiles`, a directed test on the fake cluster.
