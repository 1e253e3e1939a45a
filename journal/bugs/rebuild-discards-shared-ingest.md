# A rebuild discarded the ingested segment that a peer needed

**Found by** the independent model tester of stores (`rebuild_discards_shared_ingest`), as a remainder of
[the rebuild from lagging replicas](lagging-replica-cannot-repair-peer.md). Two replicas at different safe points had the same imported segment,
damaged in different rows, and the third disk was lost. If the lagging one was rebuilt first, the range was still unavailable after 170 s.

**Cause.** The rebuild turned an ingested segment below the safe point into a compaction at the local safe point. The peer that was ahead
could not use those rows, and so could not send the snapshot that the lagging replica needed.

**Fix.** At each key, a rebuild first asks all replicas for the rows of the same ingested segment, and keeps them as that segment.
Only the spans for which no replica has them become a compaction.

**Not built.** One choice for the whole segment would discard all of it when a peer has compacted a part.

**Cost.** A rebuilt segment can become several. Each response for a span that the peers have compacted takes one more request per peer.

**Tests.** `TestRebuildKeepsIngestedSegmentUsableForPeer`. The sources in `TestRebuiltEngineMatchesReference` refuse ingested rows at random, so that both kinds alternate.
