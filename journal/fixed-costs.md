# The fixed costs of a build and of a drop

## Problem

On 300 stores with 400,000 ranges, planning took 4 to 6 s of an idle build's 36, and `DROP INDEX` 7 to 16 s. Neither moves much data. Both were chains of serial requests:

| Step | Serial requests |
|---|---|
| The sample | Over 500, 16 at a time, since a response could hold a row of any size |
| The subtasks | 17 commits for 8,600 records |
| The last row of each shard | One page after another, through any number of deleted rows |
| The sweep of the table's locks before a drop | 49 pages, each with 8 lookups and then 300 probes, 16 at a time |

## Changes

- **One wave of samples.** Each request has a strict share of the owner's buffer, and a store refuses to exceed it. Only a refused request is repeated, 16 at a time.
- **Concurrent pages.** See the argument below.
- **Ingest subtasks are written during the scan.** The first version wrote them at once. That changes the job's revision, on which every claim is conditional, exactly while all workers request their first claims. They now wait for the owner's first inspection, a second later.
- **The search for the last row ends after 100 ms.** The scan needs only a key from which no row existed at T0, and the end of the unread span is one. After the deletion of the newest 899,000 of 900,000 rows, the build takes 0.5 s (`deleted_tail_delays_build`).
- **A sweep probes 16 regions at once,** which the directory's sample separates. The rule for each range is unchanged.
- **The sample reads delta and patch files even if they add no rows on balance** (`row_turnover_empties_sample`).

## Why concurrent pages are safe

A page used to rewrite the job's record, so each was conditional on the one before. Now only the first does. The others are conditional on the election and on the revision that the first wrote, and the activation changes that revision again.
A page that is delayed, duplicated or sent by a paused owner can thus apply only between its own attempt's first page and the next write of the job. Within one attempt, all copies of a page are equal.
Every later attempt starts with a write of the job, so it overwrites whatever the earlier one left. `TestDelayedPageDoesNotReplaceThatOfALaterAttempt` fails if the first page does not change the revision.

## Figures

Measured on 6 cores of a host that other work shared. 18 stores in 9 network namespaces hold 40 million rows in 100,000 ranges and 256 shards. The workers have `--subtask-rows 9000`, which gives the 4,400 subtasks per phase of the full size.
The runs did not alternate. The first of each series has a new worker process. Seconds:

| | d859ed1e | Afterwards |
|---|---|---|
| Round trip of 20 ms: the plan, without creating the ranges | 2.0, 1.3, 1.5 | 1.8, 0.9, 0.8 |
| From write_only to the scan's start | 0.9, 0.7, 0.7 | 1.3, 0.4, 0.3 |
| `DROP INDEX` | 7.8, 5.9 | 1.9, 2.1 |
| Round trip of 2 ms: the plan, likewise | 0.5, 0.5, 0.5 | 0.4, 0.4, 0.4 |
| From write_only to the scan's start | 0.3, 0.3, 0.3 | 0.2, 0.2, 0.1 |
| `DROP INDEX` | 1.5, 1.7, 1.5 | 1.2, 1.2, 1.1 |

The two sample rounds take 0.2 to 0.3 s of the plan at 20 ms. **One host does not reproduce the 4 s:** its tiny ranges need no disk read, and its requests take a tenth of the time. On 48 stores on separate machines, with 64,000 ranges, a drop took 1.0 to 1.6 s without traffic.

## What is left

- **Under traffic the scan starts after 2 to 5 s** on those 48 stores: 0.9 to 1.8 s for the plan, 0.2 to 1.4 for write_only, and 0.9 to 2.0 until the subtasks exist. The owner shared a machine with stores, and so had a low priority.
  About 80 serial round trips remain, most of them to etcd. The last two steps wait for the slowest gateway's lease. The search for each shard's last row also waits for the locks of appends, although a lock's key would be a valid bound. The lookup of the routes could overlap all of that.
- The directory draws each sample by one pass over the keyspace's ranges, which takes under 0.1 s at 400,000.
- **A drop still grows with the table's ranges,** because the owner loads every route and probes every replica. At 2 million it should take 5 s or more (projected). The statement could return before the sweep, if the job then held the keyspace.
  The garbage collector's retirement does that already, but it starts an unpaced sweep of all tables on the meta leader, so it was not used.
