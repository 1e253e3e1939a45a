# Surplus copies of runs paused a build that fitted

Found by the independent tester of the build fixes. Covers `surplus_run_copies_pause_build`, a regression of the repair of runs.

**Symptom.** After a store was down for 20 s, a build with 1.12 times its estimated space stayed paused for a full disk.

**Cause.** The owner added a third copy of that store's runs, and nothing deleted one when the store returned.

**Fix.** The owner deletes the newest copies beyond the planned number of healthy ones (`owner/surplus_copies.go`), also while the job is paused.
That restores the original distribution. It deletes the file before it writes the record, so an interrupted deletion is repeated and leaks no space.

**Cost.** Between those two steps the record lists a missing copy. If the owner and a holder both die then, the run continues with one copy,
and is scanned again if that is lost too.

**Test.** `TestSurplusRunCopiesAreDeletedAfterAnOutage`.
