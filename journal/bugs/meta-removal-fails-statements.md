# The removal of a meta node failed statements

Found by the independent model tester of histories.

**Symptom.** During `cluster remove-node` of a live meta node, `GET_LOCK` and `CREATE TABLE` failed with 1105 and `raft: stopped`.

**Cause.** etcd gives that error no gRPC code, so the client did not try another member.

**Fix.** It counts as transient. A transaction is still not sent again, since Raft can stop after it has forwarded the proposal.

**Test.** `TestStoppedRaftIsTransientButMayHaveProposed`. On real processes, 24 clients of named locks got no error in 12 removals.
