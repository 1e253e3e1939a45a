# A second `DROP TABLE IF EXISTS` returned while the table could still be written

**Found by** the independent model tester of histories, as a lead. With a paused gateway that had an open transaction on the table, the first drop waited 3.1 s.
A second returned OK after 20 ms, and the transaction committed after that.

**Cause.** The catalog reports a table as missing from the first step of its drop, before older schema leases have ended.

**Fix.** A `DROP TABLE` that finds no table finishes a pending drop of that name, as `CREATE TABLE` does (`TestSecondDropTableWaitsForOlderLeases`).
It costs one more read of meta for a missing table, and the second drop waits as long as the first.
In the same experiment a second `DROP DATABASE IF EXISTS`, `DROP INDEX IF EXISTS` or `CREATE UNIQUE INDEX IF NOT EXISTS` already waited.
