# A meta node served a damaged file

Found by the independent model testers of dependencies and of schema changes: `meta_bit_flip_deletes_table` (whose deletion has
[its own entry](keyspace-deleted-on-absence.md)) and `meta_identity_bit_flip_stops_healthy_members`.

**Cause.** bbolt has no checksum on data pages, and a linearizable read takes the value from one member. A flipped bit could thus change a table
definition, a counter or the safe point. `member.json` had no checksum either, and a flipped `recovery_count` made both healthy members exit.

**Fix.** `member.json` has a checksum. A member serves no key until a peer has the same hash of all keys at its revision, and repeats that every 30 s.
If a majority agrees on another hash, it marks its disk and exits; its next start rejoins as a learner. If one peer differs and the third is down,
it reports the dispute, and a member that has not served yet keeps waiting.

etcd's `HashKV` holds the lock that commits need for its whole scan, and is comparable only between members with the same compaction, so the hash is computed from range reads.

**What remains.** Damage that reaches a running member through its page cache has [its own entry](running-meta-serves-damage.md). A damaged leader that sends its file to a
lagging member within that time outvotes the healthy one, whose data is kept in `retired-*`.

**Cost.** Each member reads all keys three times in 30 s.

**Tests.** `TestDamagedMetaDatabaseIsReplacedBeforeItServes`, `TestEveryFlippedBitOfIdentityFileIsDetected`.
