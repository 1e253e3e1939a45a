# A build's page described another index

- **Found by.** An independent model tester, in a browser on 23a1ea9f.
- **Symptom.** After an index was dropped and built again under its name, the first build was "public" and claimed the second's gain. A renamed index had no reads.
- **Cause.** Builds were matched with statements and drops by name.
- **Fix.** They are matched by keyspace with the statistics and the catalog. The result says if the index was renamed, or dropped or rebuilt.
- **Test.** `TestDashboardMatchesClusterState/build_pages`, which fails on 46bd6704 at an earlier assertion.
