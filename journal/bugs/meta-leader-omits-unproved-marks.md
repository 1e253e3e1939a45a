# A meta leader omitted the marks of an unproved start

An independent model tester read [the fix for a store that is restored with meta](restored-machine-votes-with-old-disk.md). A model reproduced the lead on three members in one process, as far as the flag that the leader reads.

**Symptom.** Without the marks, a store that has served on another machine trusts its shared memory, and votes on an older copy of its disk. No leader wrote them in three cases:

- The member that won the election had a proof, or had started under a leader that then failed.
- The unproved members restarted once more before the write. By then they had a proof.
- `recover-meta` continued from a survivor with a proof, which says nothing about the writes that only the others had.

**Cause.** The flag belonged to one process, but describes etcd's data.

**Fix.** A survivor always sets the flag. Members exchange it in their status, and keep it in the shared memory of their proof, until the history is confirmed.

**Argument.** An unproved member starts without a leader only after all others have answered, and its request before etcd starts carries the flag. So every candidate has it before that member votes, and one that restarts asks its peers again.
A member that loses its shared memory loses its proof too. A confirmation follows the leader's first write, which has the marks. No clock is involved.

**Cost.** A store that is down during `recover-meta`, or restarts because it refuses the survivor, needs all its peers at its next start, or `confirm-disk`.

**Tests.** `TestEveryMemberKnowsOfUnprovedStartUntilHistoryIsConfirmed` and `TestSurvivorWithProofCountsAsUnproved`. The simulation has no etcd.
