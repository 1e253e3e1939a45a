# A read after DROP DATABASE returned rows

Found by the checker of the independent model tester of histories, once in 844,984 operations under 240 faults on 45ed61a. It did not show in 2,388,928 operations on f6a38aa.

**Symptom.** Clients renamed tables into and out of one database, and dropped it. A `DROP DATABASE` returned OK after 3.7 s, and that connection's next `SELECT` returned rows by a name in that database.

**Cause.** A rename replaces the name's key by a key under `former-table-names/`, and only then waits for the older leases. `DROP DATABASE` listed only
the current names, so it returned while a gateway with a lagging watch held a valid lease under the former one. The original history was not kept, so this explains
its symptom without proving that it was that run's cause.

The fault was wider, and writes needed no lag. An open transaction keeps the rename waiting; `DROP TABLE IF EXISTS` then returned OK, or `TRUNCATE`, `ALTER TABLE`
and a second `RENAME` reported a missing table, and the transaction still committed by that name. The last three did the same beside a pending drop. `CREATE TABLE` already waited.

**Fix.** No schema change reports that a name is free before the leases under it have ended: `GetTableForChange` and `waitForNamedTable` wait, whether the name was
lost before the statement resolved it or afterwards. `DROP DATABASE` waits for each former name, and its last transaction requires both prefixes to be empty. A rename swaps the two
keys atomically, and the former name's key is deleted only after the wait, so two empty prefixes imply that no valid lease names the database.

A query that finds no table does not wait. It is concurrent with the rename, and could be holding the lease that the rename waits for.

**Tests.** `TestChangeWaitsForLeasesOnRemovedName` runs seven changes beside a rename and beside a drop. `drop_ignores_former_name` uses real processes.
