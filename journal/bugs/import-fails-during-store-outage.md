# An import failed while most stores were down

**Found by** the independent model tester of builds and tools. If the outage lasted 30 s while the import created a keyspace, it exited 1 and lost its sorted runs.

**Cause.** Meta's wait for stores is bounded for the sake of `CREATE TABLE`, and the import did not repeat the request.

**Fix.** After that error, it waits for a majority of the stores and asks once more. An endless retry would hide the error of a cluster with fewer than three stores. There is no cost.

**Test.** `TestCreationOfKeyspaceWaitsForStores`.
