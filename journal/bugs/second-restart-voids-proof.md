# A second restart voided the proof of the first

**Found by** the independent model tester of histories (`second_restart_voids_proof`). Beside a long dead peer, a store lost power and restarted
again before the third had answered it. Its ranges then waited for the dead peer.

**Cause.** The log's record said that a recovery was unfinished, but not which [fences](../restart-proofs.md) covered it.

**Fix.** The record lists them. A restart with a complete state keeps the list, and any other keeps only the stores that its own proof has fenced too.

**Test.** `TestUnfinishedRecoveryKeepsFenceThatCoversEveryRestart`.
