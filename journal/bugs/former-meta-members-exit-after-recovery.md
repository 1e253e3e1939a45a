# The peers of a recovered meta node exit or panic (open)

Found by the independent model tester of meta's acceptance: after `recover-meta`, with the peers on their old disks, `cluster start` failed in 7 of 18 runs.

**Symptoms.** In 3 of 12 further runs a peer exited, never the survivor: twice with "removed or replaced", and once with a nil dereference in `bbolt.(*Tx).Bucket` under etcd's `Maintenance.Status`. The start after that panic succeeded.

**Cause, by reading.** Two peers that start before the survivor answers form a majority and start etcd. The survivor replies that they were removed, so their etcd stops and closes its database.
`Member.Run` stops the gRPC server only after that, and `checkCall` admits `Status` meanwhile.

**No fix was tried**, for lack of time. `checkSender` could refuse a sender from before the recovery, and `Status` must not run during etcd's stop.

**Wrong guess.** That `Status` panicked because the membership lacked the local member. The trace shows another line.

**Test.** `former_meta_members_exit_after_recovery`, expected to fail. It shows the exit; the panic needs a race.
