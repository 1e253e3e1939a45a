# A locking read returned an outdated row after a lost lock

- **Found by** the history recorder of an independent model tester: `locking_read_is_outdated_after_range_move`.
- **Symptom.** After a range move had lost a lock and another client had updated the row, `FOR UPDATE` returned the old value. Only the commit failed.
- **Cause.** A statement that read one buffered or cached row and nothing else skipped `CheckPassedRows`.
- **Fix.** A write or a locking read always runs that check, at a timestamp of its own, and so gets 1213.
- **What failed.** Removing the cache returned the latest row, but left the loss unnoticed until the commit.
- **Test.** The script and `lost_locks/shared_rows.sql`, which had expected the outdated row. So had the replay model, and `TestReplayRejectsStaleReads` now rejects it.
- **Cost.** A timestamp and a read for each statement that uses a row which its transaction has locked.
