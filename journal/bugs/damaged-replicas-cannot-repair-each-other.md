# Damaged replicas could not repair each other

**Found by** reading the [combination of copies](damage-is-not-found-or-repaired.md), and reproduced on real processes: with about 40 damaged
blocks on each of three replicas, none of them twice, a table stayed unreadable.

**Cause.** The combination needs equal files with at most 24 differing intervals, and a snapshot needs an intact replica.

**Fix.** A store rebuilds the segment from rows. Each replica in turn supplies them until it meets damage. The result is a compaction,
so it may use any peer at the same epoch and safe point. An ingested segment at or above the safe point is copied without delta. The table was readable after 6 s.

**Open at first**, and [mostly fixed later](lagging-replica-cannot-repair-peer.md). A replica whose damage blocks its log before a split or an advance of the safe point neither uses nor serves its peers' rows.
It lacks writes that they have, and they may have collected versions that it needs.

**Cost.** The RPC `ExportRows`. A store reads a segment that it cannot repair every 5 s.

**Test.** `TestDamagedReplicasWithDifferentFilesAreRebuilt`.
