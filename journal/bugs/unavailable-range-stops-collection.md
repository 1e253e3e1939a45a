# An unavailable range stopped the collection of every table

**Found by** an independent model tester: `unavailable_range_stops_garbage_collection`. No answer was wrong; old versions accumulated until the range returned or its table was dropped.

**Cause.** The range may hold a lock of an acknowledged commit whose primary key is in another table. Collection would delete that key's version, which is the only record of the outcome,
and the lock would then count as rolled back. The collector cannot read the range, so it could not tell which tables those are.

**Fix.** Before its first prewrite, a commit makes sure that meta has a *link* between the keyspace of its primary key and each other keyspace that it locks. A gateway writes each link once per process.
A keyspace whose sweep fails keeps its safe point, and so does every keyspace linked to it. The others advance, and the dropped tables among them are deleted.

## Safety

The property: while a lock of a committed transaction X exists, no keyspace that decides X's outcome is deleted, or gets a safe point above X's commit timestamp.
The primary key's keyspace decides any other lock, and the other keyspaces decide a staged primary lock. So a link counts in both directions.

The collector sweeps, **then** lists the links. Take a lock of X that remains after the sweep.

| Case | Outcome |
|---|---|
| The list has X's links, and the lock's keyspace failed | All keyspaces that decide it are held. |
| The lock's keyspace did not fail | The earlier rules apply: X is pending and lowers the safe point, or its lock arrived after the sweep. |
| The list lacks a link of X | All of X's prewrites follow the sweep. Two phases take a later commit timestamp, and a swept range stages nothing below the sweep. |

One link is far enough. A lock in a failed keyspace depends on its primary key, and if that is still staged, its keyspace has failed too or has lowered the safe point.

| Hazard | Outcome |
|---|---|
| The range is cut off from the collector alone, and accepts locks | Each has its link first. No step assumes that the range is idle. |
| The write of a link is unanswered, delayed or repeated | The commit goes on only after an acknowledgement. A surplus link only holds more. |
| A gateway of an earlier release wrote no link | An absent link counts only after *coverage*: at cluster version 7 the collector stores a timestamp, and a later sweep without a failure must leave no lock up to it. A new cluster starts covered; the first version lacked that, and failed the script. |
| `accept-old-meta` or `recover-meta` loses links | Each deletes the coverage in the transaction that replaces the history, which ends every gateway and its cache. A lock that an ended gateway sends later has no commit timestamp above it. |
| A dropped table that a failed keyspace links to | It stays. Its own sweep may have failed, so its links count too. |
| A forced commit with a held keyspace | It stays listed, and all its keyspaces are held. |
| A link is deleted | Only if a list of the keyspaces, taken after that of the links, lacks one of its two. Ids are not reused within a history. |
| Clocks, and a deposed collector | No step uses a clock. A timeout only holds more, and a safe point never decreases. |

**Tests.** The script, `TestLossOfRecordsEndsLinkCoverage`, and the simulation's `isolated_keyspaces`, which loses an acknowledged row without `keyspace_links`, `reverse_links` or `link_coverage`.
The simulation never recovers etcd, so that scenario deletes the two keys itself.

**Cost.** One etcd write per gateway process and pair of keyspaces, such as a table and an index, in the first commit that needs it.
A link never expires, so tables that one transaction has ever written together can hold each other.
A sweep waits 10 s to a minute for each 16 unavailable ranges, and gives a keyspace up after its first failure. Until the upgrade is finalized, and after a recovery of meta, one sweep must succeed everywhere first.

## Designs that were not built

| Design | Verdict |
|---|---|
| Hold only the unavailable table | Unsafe: it loses part of a commit that spans two tables. The simulation without `keyspace_links` shows it. |
| Hold the keyspaces up to the unavailable table's, since a primary key is its transaction's lowest row | Every older table would still be held. |
| Ask a surviving replica for its locks | Unsafe: it may lack a committed entry. |
| Keep only the versions from before the outage | Unsafe. The range may be cut off from the collector alone, and still accept locks. |
| Collection replaces a version by a small outcome record, which has a safe point of its own | An earlier analysis chose this, and rejected links because an old meta lacks cached ones. It missed that the gateways then restart. It changes three stored formats, and a table with a lock whose primary key is unavailable would still be held. |
