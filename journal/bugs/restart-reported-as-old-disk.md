# A plain restart of a meta node was reported as an old disk

Found by the independent model tester of client histories: `restart_reported_as_old_disk`.

**Symptom.** A healthy member briefly reported that its restarted peer "has continued from an old copy", with the advice to move its own data aside.

**Cause.** It compared the peer's answer with a record that it had read later, and that already named the peer's new run.

**Fix.** The record is read before the probe.

**Test.** `TestRunRecordedDuringProbeIsNoDivergence`.
