# An unavailable range stops the collection of every table

**Found by** an independent model tester: `unavailable_range_stops_garbage_collection`. **It is open.** No answer is wrong; old versions accumulate until the range returns or its table is dropped.

**Cause.** The range may hold a lock of an acknowledged commit whose primary key is in another table. Collection would delete that key's version, which is the only record of the outcome,
and the lock would then count as rolled back. The collector cannot read the range, so it cannot tell which tables those are.

These designs were only reasoned about. None was built.

| Design | Verdict |
|---|---|
| Hold only the unavailable table | Unsafe: it loses part of a commit that spans two tables. |
| Hold the keyspaces up to the unavailable table's, since a primary key is its transaction's lowest row | Safe, and it would pass the script, whose healthy table is the newer one. Every older table would still be held. |
| Ask a surviving replica for its locks | Unsafe: it may lack a committed entry. |
| Keep only the versions from before the outage | Unsafe. The range may be cut off from the collector alone, and still accept locks. |
| Each gateway records in meta which keyspaces its commits connect, and the collector holds those | It would delete because a key is absent, and an accepted old meta lacks keys that gateways have cached as written. Records with an expiry avoid that, at a recurring write on the commit path. The busy tables of one application are usually connected anyway. |
| A version records that its commit spans tables, and collection replaces it by a small outcome record, which has a safe point of its own | Complete. It changes the stored format of versions, of range states and of compaction, behind a version gate. This is the one to build. |
