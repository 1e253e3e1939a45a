# The page of a missing job showed two errors

- **Found by.** An independent model tester, in a browser on 23a1ea9f.
- **Symptom.** Also "Failed to load (HTTP status 503)".
- **Cause.** The request for a build's statements treated a missing job as an outage.
- **Fix.** It returns no section.
- **Test.** `TestDashboardMatchesClusterState/missing_job`, which fails on 46bd6704.
