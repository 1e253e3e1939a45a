# Routing and retries

## Problem

Every request is addressed with a cached range descriptor while ranges split, merge and move 50 times
a second. The directory learns of a change one heartbeat later. A stale epoch must never be followed
by a sleep, and a paused store must not cost every request a timeout.

## The cache keeps stale remainders

The usual cache evicts every entry that a newer descriptor overlaps. After a split whose rejection
names only the left half, the right half is then a hole. The directory still returns the old, wide
descriptor, which the cache must refuse, so the client sleeps until the next heartbeat. This option
was rejected by that argument and not built.

The cache is instead an interval map in which the highest epoch wins per key. The remainder of an old
descriptor stays, and a request for it goes to the old replicas, whose rejection names the successor.
Nothing is evicted on an error, so routing also continues while a new meta leader's directory is empty.
`TestIngestAndSealCoverTheKeyspaceWithoutSleeping` runs on a virtual clock with a directory that is
never updated, and checks that no time passes.

A stale-epoch rejection that brings no newer descriptor comes from a replica that lags behind the
client. That is unavailability: the other replicas are tried at once, and only then does it back off.

## Suspect stores

A store that does not answer is avoided for 5 s. First attempts go to a follower, which names the new
leader or starts an election. Only retries probe the store, at most one every 200 ms. In
`TestPausedStoreCostsOneTimeout`, 2,000 reads and a full scan over 60 ranges send it one request.

## Ordered scans with a row limit

A checkpoint is a key span, so chunks are delivered in key order, through a reorder buffer keyed by
start key. Each chunk advances its piece; a retry resumes after the last chunk, and exactly-once
delivery needs no further bookkeeping. Rows that are requested beyond the limit are served and thrown
away, so the window of ranges is sized from the directory's row counts and from the last window.

## Staging many small files

The first version started one goroutine per file and replica, and all of them waited on one condition
for an upload slot. With 512 files per call, each finished upload woke about 1,500 goroutines. One
queue per store with at most 8 senders replaced it.

`rangefill workload init --rows 1000000 --ranges 4000`, 3 stores and the client on 3 cores of a shared
32-core AMD EPYC host, alternating runs:

| Version | Wall time, s | Client user CPU, s |
|---|---|---|
| Goroutine per upload | 7.1, 6.5 | 7.9, 7.9 |
| Queue per store | 3.8, 2.4 | 1.4, 1.0 |

## Foreground cost

In a gateway profile at 700 statements/s, cache lookups were 5.3% of the CPU: the B-tree held whole
routes by value and copied two of them per comparison. It now holds a key and a pointer. Sending and
receiving on gRPC connections was about 30%, mostly system calls.

Letting the commit of secondary keys wait up to 3 ms on a busy stream, to share a message with the next
request, was tried and not kept. With `workload run --rate 1200 --duration 8s` on 3 saturated cores, the
gateways' write system calls fell from 28,795 and 29,011 to 28,120 and 28,284, and the stores' from
36,326 and 37,613 to 36,109 in both runs. CPU time did not fall, and a reader of the new index entry
would wait for the delay. A busy process already batches; a lightly loaded large host was not measured.
