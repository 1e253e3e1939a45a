# Damage to etcd's tables of members and leases went unnoticed

A limit that [the checksums of records](running-meta-serves-damage.md) had admitted. A model reproduced it on three members in one process.

**Symptom.** A member with one flipped bit in a lease passed the comparison of hashes, and served. It would reject the writes of that lease, which its peers apply.
One with two hidden members started as the only voter, and panicked only because its short log still named them.

**Cause.** etcd builds Raft's voters and its leases from those tables at a start. They have no checksums, and the hash covers only keys.

**Fix.** A start compares the members with Raft's configuration in the same file, and looks up the lease of each renewal key. After a mismatch the node exits before it votes, and its next start rejoins with a copy.

**Argument.** etcd commits both copies of each fact together, so one damaged copy differs from the other. A commit between its two writes of a change of members, followed by a crash, only causes a needless rejoin.
A received snapshot [broke that premise](snapshot-marks-meta-as-damaged.md).

| Rejected | Why |
|---|---|
| A checksum of the tables at each commit | It would adopt damage that occurs while the node runs, and 23a1ea9f would leave it outdated. |

**Limits.** A table in a received snapshot is checked only at the next start; until then, the comparison of hashes finds the keys that differ within 30 s. A sole survivor is not checked, since it has no other copy.
Neither was tried.

**Test.** `TestMemberWithDamagedTableOfEtcdRejoinsBeforeItServes`. The simulation has no etcd.
