# A restart of the third replica made a range wait for an operator

**Found by** the design review, and reproduced on real processes. Store 2 lost power, store 1 died 9 s later, and store 3 restarted. When store 2 returned, no write succeeded.

**Cause.** Store 3 kept store 1's [fenced status](../old-disks.md) only in memory.

**Fix.** The status is part of the log's record. An outdated one is harmless, since its addressee checks its version with meta.

**Cost.** While a store is dead, each of its ranges writes that record every 3 s on the other members.

**No fix is possible** for `double_power_loss_needs_operator`. Let stores 1 and 2 commit a write that store 3 lacks, and let store 2 return on a copy from just before it.
Stores 2 and 3 and meta are then in the same state as after a plain power loss without that write. Serving in one case loses the write in the other.

**Test.** `TestRelayedStatusStandsForVoterOnlyIfItKeptItsFence`.
