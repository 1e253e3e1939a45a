# A paused meta leader ended live leases, and renewed dead ones

- **Found by** the independent model testers of histories, transactions, clients and dependencies
  (`paused_meta_leader_revokes_live_locks`, `resumed_meta_leader_revokes_live_locks`, `deposed_meta_leader_renews_lock_lease`,
  `import_fails_after_meta_leader_pause`, `meta_election_extends_dead_locks`).
- **Symptom.** After one pause of the meta leader, a named lock had two holders, and 19 of 24 imports lost their lease.
  Three elections kept a dead gateway's locks for 33 s instead of 10.
- **Cause.** etcd keeps expiry times in its leader's memory. A resumed leader revokes by its old times, and answers
  renewals that no other member hears of. A new leader restarts every TTL.
- **Fix.** etcd gets a TTL of 30 years. A renewal rewrites a key through Raft. Every member polls those keys with
  linearizable reads, deletes one that has kept its revision for a whole TTL, conditional on that revision, and then
  revokes the lease. All users of `metakv` get this: named and table locks, reader holds, imports, claims and liveness.
- **Details that the design lacked.** A repeated grant takes a new lease, because a delayed first attempt could otherwise
  recreate the key between its deletion and the revocation. A lease without a key is revoked after 10 s, which also
  ends those of earlier releases. Leases do not age during an outage or an alarm, or for 2 s after an election.
- **Rejected.** Making waiters wait one more TTL, or confirming the term after a renewal, each fixes one reproduction.
- **Tests.** `TestLeasesDoNotDependOnTheMemoryOfALeader`, `TestLeaseExpiresAcrossElections`.
- **Cost.** A renewal is an etcd write: about 300 a second for 400 nodes (projected), and one a second for each
  connection that holds a named lock. A grant takes two writes. Elections less than 2 s apart still postpone expiry.
