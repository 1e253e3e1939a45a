# Reading the versions between two timestamps

## Problem

The binlog needs every change of every table, a few hundred milliseconds after its commit, and must know when an interval is complete.
A cluster has 400,000 ranges on 300 stores, and almost all of them are quiesced at any moment. A commit must not get slower.

Three things stood in the way. Delta is ordered by key, so the newest versions of a range are spread over all of it. An ordinary read wakes its range.
And a commit can reach its leader after its timestamp was issued, so "no version yet" does not mean "no version".

## Rule

`ScanVersions(span, from, to)` returns each version with `from < commit timestamp <= to`, with the whole row before and after it. It is a linearizable read of the span at `to`.

1. The leader records it in its timestamp cache, and waits until it has applied its read index.
2. It returns the versions, and the locks that may still commit at or below `to`. The client waits for the outcome of each such transaction. If one has committed in the interval, the client
   resolves its locks and reads the page again. Otherwise the page stands.

A *poll* is that read for all ranges of some keyspaces, with one request per store.

3. Each replica reports its epoch, term and leader. Each store reports the start sequence that it knows of every store. A leader's answer counts if a quorum of the range agrees with it on all four, in the same poll.
4. The client reads the spans that no such leader covers with single requests, and likewise the rest of every page that a store has cut short.

A store finds the changed keys in memory:

5. While reads recur, each replica appends the keys of the prewrites that it applies to a *log of recent writes*. The log starts with the keys that are locked, and has a *floor*: the newest timestamp in the range's statistics.
   It serves a read only if `from` is at or above the floor, and ends if the replica's applied index advances by any other means. Without a usable log, the read passes the span's delta.

## Safety argument

The oracle has passed `to` before the first request. Take a commit of a key at c, with `from < c <= to`. No clock is involved: timeouts only choose between the poll and single requests.

- **It has taken c after locking the key.** The lock was then applied before `to` was issued, so a linearizable view has the lock or its version. A lock whose commit the store knows counts as that version. Any other one is reported (`version_read_locks`),
  unless it is staged above `to`, in which case it can only commit there or later. The client drops it only if its transaction has rolled back, has committed above `to`, or has no primary lock.
  In the last case the check counts as a read of the primary key at a new timestamp, so the commit follows `to`.
- **It has taken c first**, as a one-phase or staged commit. If the leader has admitted it before the read, the read index covers its entry (`version_poll_index`). If not, the timestamp cache refuses it (`version_read_scope`).
- **The leader may be deposed.** A quorum was in its term after `to` was issued (`version_poll_quorum`). A later leader is thus elected after that, and its low-water mark is above `to`. This is the rule by which a gateway confirms a leader,
  for a quorum of any size, and with the same start sequences against old processes and copied disks. A store that does not answer a poll confirms nothing, whatever it has reported before.
- **A range splits or merges during the poll.** A leader answers only from a view at the epoch that it has reported, and not while it is frozen. Two confirmed ranges can then overlap. Each answer is complete for its span, so the client uses one of them.
- **A repeated page sees new locks.** They were absent from the first view, so they commit above `to`. They cannot make the read start again, and a stream of long transactions does not starve it.
- **A backdated transaction** has its versions at its commit timestamp like any other; only its serial position is earlier. **A forced commit** can have missed only index entries. Its rows are locks until the force ends, so the read waits for that,
  and it ignores the range's minimum read timestamp.
- **Garbage collection.** A store rejects `from` below its safe point. A compaction writes segments below the safe point, so the row before a version is the ordinary read just below its timestamp.
  The outcome of a lock is different: once the safe point has passed a commit, its primary key no longer proves it. A reader that may pause must therefore check afterwards that its protection has held, as the [binlog's job](binlog-recording.md) does.
- **Lost replies and retries** change nothing. A request has no effect but on the timestamp cache and on the log of recent writes, whose floor rises only to `from`.
- **An accepted loss** can remove versions that were read, and rows that were not. The read cannot notice, so its users have to.

The log of recent writes keeps this invariant for every view that it covers: a key with a lock, or with a version above the floor, has an entry.

- Every lock and every version begins with a prewrite of its key, which is logged before a view can have it. Those from before the log are either locks, which it starts with (`recent_write_locks`), or versions up to the floor (`recent_write_floor`).
  The statistics' newest timestamp is an exact upper bound: commands raise it, and splits, merges, snapshots and collections keep it.
- An entry is removed only after a view that includes its write has shown no lock and no version above the new floor. A later write has an entry of its own.
- A merge or a snapshot brings keys without a prewrite. Both advance the applied index past the log, which ends it (`recent_write_gaps`).

The names in parentheses are safeguards. `version_reads_of_deposed_leaders` fails without `version_poll_quorum`, and `version_reads` without each of the other six. Both apply every interval to a copy of the table, and compare
that with the snapshot a second later, since an earlier comparison would itself close the timestamp. `version_reads_of_forced_commits` covers forces, and `TestVersionsMatchReference` patches, compactions and pages that end within a key.

My first scenario for deposed leaders passed without its safeguard. The reader had met the paused store, and then avoided it for longer than it believed itself the leader. The reader now pauses with the store.

## Options

| Design | Outcome |
|---|---|
| A hook in the commit that sends each version | Not built. It needs a resolved timestamp anyway, and every failure of the receiver needs this read to catch up. |
| One request per range | Not built: 4 million requests per second at ten polls, and every range stays awake. It remains as the fallback. |
| The lock sweep's probe of every replica | Not built. It needs all replicas, so one dead store wakes its 4,000 ranges at each poll, and the client sends 1.2 million range ids each time. |
| A Pebble block property with the timestamps | Not built. It does not filter the memtable, and after a compaction every block of a table with random writes spans all times. The search for locks would still pass the tombstones of all markers. |
| Leaders and followers report, with digests of 64 buckets | **Chosen.** A store sends a bucket only if the client's digest differs, so it keeps no session, and an idle poll is about 2 KB. |
| The client walks its leaders in key order at each poll | Built first: 162 ms per poll of 400,000 ranges with 20 changes (`BenchmarkIdlePoll`, on a contended host). Almost all of it was cache misses. |
| The client counts starts minus ends at each boundary key | **Chosen:** 16 ms in the same benchmark, all for the changed buckets. Adjacent ranges cancel out, so the gaps follow from a few keys. |

## What reading the code corrected

- A page had only a limit in bytes. The row before a version may be in base, so 2 MiB of small rows could mean 15,000 cold reads, and more than any timeout. A page now also ends after 250 ms.
- A poll had one timeout of 750 ms. A pause of the client would have counted as the failure of all stores, and woken every range. It now waits up to 5 s for stores that answer pings, but only while some span lacks a leader.

## Costs and limits

The [binlog's entry](binlog-recording.md#measurements) has the measurements. A commit pays one uncontended mutex per applied batch, and a copy of its keys on a leader while polls recur.

- A range that has no leader, as after a restart of all its stores, is woken once.
- A reader that is behind the floors passes the delta of each changed range once per interval. It should therefore use long intervals.
- Every request names all keyspaces, which is about 30 KB for 10,000 tables.
