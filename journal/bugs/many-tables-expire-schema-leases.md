# Schema leases expired on a gateway with many tables

Found by the independent model tester of the assumptions about dependencies: `many_tables_expire_schema_leases`.

**Symptom.** After a gateway had read 4,000 tables with `--lease-ttl 2s`, every transaction of 3 s on the newest one failed with 1213, without any DDL.

**Cause.** A round of renewals sent one etcd transaction per table, by table id, and ended after half a TTL. It missed the same tables every time.

**Fix.** One transaction renews 128 leases, and a failed one is bisected. Leases with open transactions come first. Of those that were not used since
the last round, only the 512 most recent are renewed.

**Cost.** The first statement on any other table waits for one etcd write.

**Test.** `TestTransactionsKeepLeasesBesideManyIdleTables`.
