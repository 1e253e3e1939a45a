# A tombstone destroyed a recovered range

**Found by** the independent model tester of builds and recovery. A range moves several times while store 3 is down. Its stores are lost,
meta restarts, and `range recover` continues from store 3.

**Symptom.** Once a replica was placed on another former member, all three replicas deleted their data, with the writes since the recovery.
A gateway that had cached a later epoch could not read the range until its restart. After a missed split, the command could also refuse
with "no live store has part of" a table that a former member held.

**Cause.** The range continued at the next epoch that the survivor or the directory knew, 14 in one run. A tombstone named other members at
epoch 31, which every replica took as proof of its removal. In the refusal, the directory had learnt a child with only lost members, and the
survey asked only members for their data.

**Fix.** Every recovery raises the epoch and the next replica id to the oracle's time in milliseconds, and adds 2^20. The first version
had only that margin, which a second recovery from a copy older than the first would have repeated.
A range with only lost members counts as a hole if a live store
has an older copy of its keys.

**Tests.** `TestRecoveredRangeSupersedesUnknownTombstone`, `TestRecoveredRangeExceedsMinEpoch`, `TestLostChildIsRecoveredFromParentOnFormerMember`.

**Cost.** Recovered ranges have epochs and replica ids of 13 digits.
