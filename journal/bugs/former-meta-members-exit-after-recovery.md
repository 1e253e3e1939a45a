# The peers of a recovered meta node exit or panic

Found by the independent model tester of meta's acceptance: after `recover-meta`, with the peers on their old disks, `cluster start` failed in 7 of 18 runs.

**Symptoms.** In 3 of 12 further runs a peer exited, never the survivor: twice with "removed or replaced", and once with a nil dereference in `bbolt.(*Tx).Bucket` under etcd's `Maintenance.Status`. The start after that panic succeeded.

**Cause, by reading.** Two peers that start before the survivor answers form a majority and start etcd. The survivor replies that they were removed, so their etcd stops and closes its database.
`Member.Run` stops the gRPC server only after that, and `checkCall` admits `Status` meanwhile.

**Fix.** The survivor refuses Raft connections from a member of an earlier recovery, so that member's etcd keeps running until its own check finds the recovery. Its process then starts again by itself, and rejoins.

**Limit.** `Status` can still overlap the stop of a member that an operator has removed.

**Wrong guess.** That `Status` panicked because the membership lacked the local member. The trace shows another line.

**Test.** `former_meta_members_exit_after_recovery`. It showed the exit; the panic needs a race, and no test shows it.
