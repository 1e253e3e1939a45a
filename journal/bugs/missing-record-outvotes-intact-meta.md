# A meta node with a hidden record outvoted the intact one

Found by the independent model tester of [meta's record checksums](running-meta-serves-damage.md): `missing_record_outvotes_intact_meta`.

**Symptom.** A bit flipped in the element count of a page, which hid a table's definition. The node restarted and sent a snapshot to a lagging one.
The intact node exited as damaged, and the table was gone.

**Cause.** Each record had a checksum, but the set of records had none.

**Fix.** The file holds the sum of its revision and of a CRC-32C of each existing key with its `mod_revision`. Each write updates that digest in its own
bbolt transaction. After a start or a snapshot, the node compares it with the index that etcd has built, and treats a difference like a damaged record.
Later writes preserve the difference. Only `recover-meta` and the upgrade compute the digest anew.

| Option that lost, by reading | Reason |
|---|---|
| A count of the records | etcd resumes an interrupted compaction before its store can be replaced, so a crash would look like damage. |
| Requiring every revision | A compacted history has gaps, and most definitions are older than the last compaction. |

**Cost.** One map entry per key, and one more decoding and bbolt put per write, on a page that every commit rewrites anyway. None was timed.

**Limit.** A running node does not compare the digest. It exits when it reads a hidden pair, and a hidden deletion is noticed only by the receiver of a snapshot.

**Tests.** `TestHiddenRecordIsDamageUntilRecovery`. `TestKeyDigestMatchesAcrossCompactionsAndRestarts` guards against false reports.
