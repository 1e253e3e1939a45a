# The page proposed an index that was just built

- **Found by.** An independent model tester, in a browser on 23a1ea9f.
- **Symptom.** For up to a minute. The statement gave error 1061.
- **Cause.** The advice was cached for a minute.
- **Fix.** A change of any table's version also ends the cache.
- **Cost.** During continuous schema changes, an open page samples the tables of the proposals at each refresh, at most once a second per gateway.
- **Test.** `TestDashboardMatchesClusterState/build_pages`, which fails on 46bd6704.
