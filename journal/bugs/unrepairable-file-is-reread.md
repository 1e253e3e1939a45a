# Unrepairable files were reread continuously

**Found by** the independent model tester of storage, [beside the stalled scrub](lost-file-stalls-scrub.md). With 19 files that were damaged
at the same offset on all replicas, an idle store took 0.6 to 0.8 cores.

**Cause.** Every retry read all rows before the damage.

| Retry | Fix | Test |
|---|---|---|
| The rebuild, every 5 s, whose failure also started a copy of the file | It first reads the key at which it last failed, and leaves the copy to the scrub. | `TestRepeatedRebuildOfLostRowsTransfersNothing` |
| A collection, trim or migration, every second | It waits for the file's repair, or 90 s. | `TestCollectionWaitsForRepairOfDamagedFile` |
| A snapshot for a damaged peer, every second | The sender pauses for 50 times the failed attempt, up to 30 s. | `TestSnapshotOfDamagedSegmentBacksOff` |

Over 100 s on a busy host, the store took 0.59 cores before and 0.13 after, in one run each. A rebuild is still tried every 5 s.

**Cost.** After a peer's copy has repaired a file, its snapshots can wait for up to 30 s. A file that neither a rebuild nor a request can read is copied again only every 90 s.
