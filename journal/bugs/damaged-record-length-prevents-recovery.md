# A damaged record length prevented the recovery of meta

Found by the independent model tester of [the salvage](damaged-revision-prevents-recovery.md): `damaged_record_length_prevents_recovery`.

**Symptom.** A bit flipped in the length of a replaced record on the only surviving meta node, which then did not start, also after `recover-meta`.

**Cause.** The copy read the records through bbolt, which trusts each header. The first fault ended the copy, and etcd opened the original.

**Fix.** The recovery reads the pages of the records itself, with bounds checks. It corrects one flipped bit of a record's offset or lengths by the record's checksum,
and otherwise drops only [that record](dropped-counter-reissues-range-ids.md). It derives a page's type and count from its first element.
After a damaged page header, it continues only if the digest of the keys shows that nothing current is missing. Otherwise it fails and leaves the database unchanged,
since a page may hold any part of the catalog.

**Cost.** About 90 lines depend on bbolt's page layout. `TestSalvageDoesNotChangeIntactDatabase` compares them with bbolt's cursor.

**Limit.** A destroyed page, a damaged page id in a branch, and a damaged element outside the records' bucket, which has no checksums, still need another meta node or a copy.
The header of a page outside that bucket, such as the root's, is derived from its position and its elements (`TestSalvageCorrectsEveryBitFlipInHeaderOfRootPage`).

**Tests.** `TestSalvageCorrectsEveryBitFlipInHeadersAndRecords`, `TestSalvageRejectsLostPageWithoutChange`.
