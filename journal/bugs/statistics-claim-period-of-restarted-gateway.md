# The statistics claimed a period that a restart had lost

- **Found by.** An independent model tester, in a browser on 23a1ea9f.
- **Symptom.** After the restart of the only gateway that had read an index, the page said that no statement had read it since the other gateway's start.
- **Cause.** The report's period began at the earliest start of a gateway.
- **Fix.** It begins at the latest, and a warning says so if the report counts older statements. Rates still use the earliest start. The statistics stay in memory, so proposals return only with their statements.
- **Test.** `TestDashboardMatchesClusterState/rewritten_index`, which fails on 46bd6704 at an earlier assertion.
