# A node's start removed the restart proof of another

**Found by** the independent model tester of the meta fixes, whose nodes in a mount namespace lost their files in `/dev/shm`. Such a node waits for all its peers after a restart.

**Cause.** Each start removed the records whose data directory it could not see. That includes a directory in another container, or on an unmounted disk.

**Fix.** Nothing is removed while there are at most 1,024 records, and never the record of a running process.

**Cost.** Up to about 4 MiB of `/dev/shm` on a machine that creates many clusters.

**Test.** `TestRecordsOfInvisibleDirectoriesAreKept`. It also checks the removal, in place of `TestSyncRecordOutlivesItsMapping`. The tester left no script.
