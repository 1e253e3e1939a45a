# A transaction with an expired schema lease read a marked index

**Found by** the independent model tester of the recovery commands: `open_transaction_reads_mismatched_index`.

**Symptom.** A query that waited through an outage, or a transaction from before `range recover`, returned a deleted row and an old value from an index that had lost writes.

**Cause.** The marking waits until older schema leases are released or expire. Only commits and moving snapshots checked the expiry, because a fixed snapshot normally never changes. An accepted loss changes it.

**Fix.** `Lease.CheckIndexRead` follows each page of an index, each batch of its rows, each probe of the planner and each prefetch of a join. It makes no request if the lease is not superseded and was renewed less than half a TTL ago on the monotonic clock. Otherwise it reads the current table version, and fails if the index has been marked, verified again or dropped. An autocommit statement is then repeated, and a transaction gets error 1213.

**Rejected.** Failing every read on an expired lease would end long dumps at each `CREATE INDEX`. A check at the start of a statement misses a query that waits for the lost range.

**Tests.** `TestTransactionFromBeforeRangeRecoveryReadsNoIndex` (cmd/rangefill) and `TestExpiredLeaseReadsIndexOnlyUntilItIsMarked` (catalog).

**Cost.** A transaction on a superseded version makes one etcd read per page of an index. After half a TTL without the meta nodes, an open transaction cannot read secondary indexes until they return.

**A jump of the oracle** expired the lease of a gateway with a stalled watch while that still trusted it. A gateway now trusts a renewal for at most 5 s, and the marking
waits that long on its monotonic clock (`TestMarkAppliesToStalledGatewayAfterClockJump`). Each command that accepts a loss takes 5 s longer if an index exists, and a lease is renewed every 2.5 s even with a longer `--lease-ttl`.
