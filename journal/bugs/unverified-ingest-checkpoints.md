# Ingest checkpoints that no digest covered

Recorded as a cost in [large-partitions](../large-partitions.md), and listed as a possible wrong index by the audit of known problems.
It has no reproduction on the real system, because it needs a defect or a memory error.

**Cause.** A merge compared its entries with the runs' digests only at the end of a partition. If the claim ended before,
the successor skipped the committed entries, so nothing ever compared them.

**Fix.** Each block of a run carries the digest of its keys, computed before they are encoded. Before a checkpoint inside
a partition is written, `Merger.VerifyPrefix` requires that the returned and the buffered keys add up to the digests of the
blocks read. The proposal ended there, but a source that the merger had dropped would count as buffered. So it also requires
that no key below the checkpoint's end is still to come.

**Tests.** `TestWrongEntryIsNotCommittedWithinAWindow` and `TestVerifyPrefixAcceptsOnlyTheReturnedKeys`.

**Cost.** 12 bytes per block. The run format changes, so a build that an earlier release left running scans again whatever it
still needs runs for. It keeps its ingested entries.
