# A store that accepted no connections kept leading

Reproduction: `store_without_inbound_connections_keeps_leading`.

**Found by** the independent tester of histories. While a firewall dropped the traffic to one store's port, writes to its ranges hung, and the status showed no problem.

**Cause.** Two stores use the connection that the lower id has dialled in both directions. Raft therefore never used the port that gateways need.

**Fix.** While a store sends on an accepted connection, it also sends an empty batch to the peer's port every 250 ms, which the peer echoes.
After 500 ms without an echo, all batches go to that port. A blocked port is then a one-way partition, which the failure detector, the elections
and the status already handle. A late echo only changes the connection, so the short timeout cannot depose a healthy leader.

**Cost.** A second connection per pair of stores, with four small round trips per second while the pair has traffic.

**Test.** `TestPeerWithUnresponsivePortLosesItsDialledConnection`.
