# An old disk that had run under an old copy of meta gained a restart proof

Found by the independent model tester of the meta fixes: `rehearsed_copy_gains_restart_proof`. [An attempted fix](unconfirmed-meta-voids-proof.md) had caused it, and no release has it.

**Symptom.** Copies of meta and of two stores ran for 25 s without being confirmed. One store kept its copy when the others returned to their current directories.
It formed a quorum with a lagging store, and an acknowledged row was gone.

**Cause.** Meta trusted a disk whose list of takeovers continued after the last recorded process. A copy from the middle of that process's run has such a list too,
and its successor's sync counts in shared memory match it.

**Fix.** That rule is reverted: the recency of a disk that names a process unknown to meta is unknown.

**Cost.** `unconfirmed_meta_voids_proof` is open again.

**Test.** `TestSuccessorUnderAnotherCopyOfMetaHasUnknownRecency`.
