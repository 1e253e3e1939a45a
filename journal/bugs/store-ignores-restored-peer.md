# A store ignored a peer that was restored with meta

**Found by** a review, and reproduced on real processes during the fix: pause one store, restore the meta nodes and a second store
from copies, run `accept-old-meta`, and resume the first. The two never exchanged a message again, so the death of the third stopped all writes.

**Cause.** A store ignores a peer's process whose start sequence is below one that it has seen. The restored meta nodes had admitted the restored
disk under such a sequence. A store forgets the sequences when meta refuses it, but the paused one had missed that period.

**Fix.** A store registers again when a heartbeat shows that an old copy of meta has been accepted. That interrupts it for about 2 s.

**Test.** `TestStoreThatMissesRestoreOfMetaAcceptsRestoredPeer`.
