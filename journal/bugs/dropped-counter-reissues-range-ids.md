# The recovery of meta dropped a counter, and ids were issued again

Found by the independent model tester of [the salvage](damaged-revision-prevents-recovery.md): `dropped_counter_reissues_range_ids`.

**Symptom.** One bit made the counter of range ids undecodable on the only surviving meta node. After `recover-meta`, a new table got the id of an existing range, and its statements hung.

**Cause.** The recovery dropped the record, but kept the write counts by which the stores detect a forgotten state. The same held for the timestamp bound,
the sequences, definitions and accounts, and for a record that was hidden, or decodable with a wrong value.

**Fix.**

- A record's CRC-32C locates a single flipped bit, so that record is now repaired exactly. Random damage of an n-byte record is mistaken for one bit with a probability of 8n / 2^32.
- After any other damage, the digest of the keys and the checksums of their current records show whether only replaced versions were hit. If not, the copy gets the key `meta/lost-records`,
  which the same rename installs. While it exists, every store refuses meta as an old copy. The operator recovers another survivor, or runs `accept-old-meta`, which skips ids
  and timestamps, resets the sequences and marks the indexes as unverified.
- A lost record of a store becomes that of a forgotten store, since a gap in the ids crashed the leader. A lost `meta/initial-keyspaces` is not derived again from the
  remaining keyspace records, which deleted the data of those that were lost with it.
- A damaged file is no longer used as it is when the disk has no space for the copy. The node restarts until it has.

| Option that lost, by reading | Reason |
|---|---|
| Refusing the recovery | A lost event or lease renewal would cost the whole cluster. |
| Deleting the write counts from the copy | The replay of etcd's log can write the latest one again. |
| A mark at a new revision | The entries of that log would get other revisions, and their conditions would fail. |

**Cost.** A recovery that loses a current value needs `accept-old-meta`. So does any repair of a file of format 2 or 3, which has no digest.

**Limits.** A definition or an account with several damaged bits is [lost or reverted](recovery-of-meta-misses-damage.md) after that acceptance. Without `meta/cluster-id`, the stores refuse the survivor for good.

**Power loss during the copy,** by reading: the copy and the link to the original are synced before the rename, and the next start removes a partial copy.
A second salvage keeps the mark.

**Tests.** `TestSalvagedDatabaseOpens`, `TestSalvageCorrectsEveryBitFlipInHeadersAndRecords`, `TestFailedCopyReportsDamage`, `TestStoresRefuseLostRecordsUntilAcceptance`,
`TestLostRecordsAreNotMistakenForFormatWithoutTombstones`, and `lost_records_reissue_ids` on real processes.
