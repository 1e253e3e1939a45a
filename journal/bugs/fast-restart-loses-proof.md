# A quick restart lost its proof

Found by an independent model tester: `fast_restart_loses_proof`.

**Symptom.** A node that restarted at once after a crash logged "cannot use shared memory", and waited for its dead peer. A store did so for good, even with `confirm-disk`.

**Cause.** The mapping of the sync record holds its lock, and the kernel can release a dead process's memory late, for example while a monitor reads it. One attempt at the lock failed.
The store then ran without the record, and every later start took the outdated record for a sign of an old disk.

**Fix.** The lock is retried for 5 s. A store ignores a record that names one of its disk's own earlier processes, if the disk says that no start has found a loss.
The first version lacked that condition. A start that had found a loss, and was killed before it marked its replicas, then left none: `interrupted_start_forgets_sign_of_loss`, by a second independent model tester.

**Argument.** The lock is still required for a proof. Ignoring a record is what a reboot does, and gives no proof by itself. A disk from before the recorded process does not list that process, so it still shows a loss.

**Cost.** A copy that starts beside its running original waits 5 s longer.

**Tests.** The script, `TestMappingWaitsForMemoryOfDeadProcess` and `TestRecordThatLastProcessCouldNotMapIsNoSignOfLoss`. The simulation has no such lock.
