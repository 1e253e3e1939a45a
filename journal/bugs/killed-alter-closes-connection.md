# `KILL QUERY` of an `ALTER TABLE` closed its connection

**Found by** an independent model tester, who saw it once. A loop of kills after growing delays showed it at the first attempt, for each of seven forms of `ALTER TABLE` and `RENAME TABLE`.

**Cause.** An interrupted schema change counts as having an unknown outcome, which only a closed connection can report. Only the waits for other sessions were marked as without effect, and no other request to meta.

**Fix.** The effect of these two statements is one publication or one job. `KILL QUERY` no longer interrupts a publication that has been sent, nor the wait for the gateways after it.
A killed statement that then fails, and has submitted no job, has changed nothing and gets 1317. An error that reports an unknown outcome still closes the connection.
A started index drop is irreversible, so the statement waits up to 10 s more, and succeeds as it does after `lock_wait_timeout`.

**What failed.** The first version still closed one connection in about 50: the kill had arrived in the last wait, for a majority of the stores. That wait now continues for up to 10 s.

**Cost.** If meta fails during the one request that publishes the change, only `KILL CONNECTION` ends the statement.

**Not changed.** The connection is closed if a started drop of an index has not ended 10 s after the kill, and an error or a success would both be false. A killed `CREATE`, `TRUNCATE` or `DROP DATABASE` may close it too.

**Tests.** `killed_alter_closes_connection`. `TestGateway/unknown_outcome` killed a published rename, which now completes; it kills the blocked drop of a unique index instead.
