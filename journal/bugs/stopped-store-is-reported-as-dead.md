# A stopped store was also reported as dead

- **Found by.** An independent model tester, in a browser on 23a1ea9f.
- **Symptom.** After `cluster stop-node`, the problems of the ranges said "is dead". With two such stores, they suggested `range recover`, which can lose data, although a start suffices.
- **Cause.** Only the event log consulted the node records.
- **Fix.** The registry marks a stopped store, for the events and the diagnosis. The test then showed the same suggestion in the message about a missing majority, which now omits it if all absent stores were stopped. No decision reads the mark.
- **Regression.** One stopped store then hid the suggestion beside a dead one, a tester's lead. Both messages now omit it only if all absent stores were stopped.
- **Test.** `TestDashboardMatchesClusterState/stopped_stores`, which fails on 46bd6704; `TestProblemsNameCauseAndRemedy`.
