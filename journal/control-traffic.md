# Control traffic that grows no faster than the cluster

## Problem

One process and one link, the meta leader's, served every timestamp and all control traffic. Measured on separate machines at d859ed1e:

- On 300 stores, a statement waited 40 to 81 ms for its timestamp during a scan, against 7 to 12 ms before. The leader's output rose from 4 to 25 MB/s.
- 1,000 stores never formed a cluster. The leader sent 450 MB/s of store lists, and 14,456 heartbeats waited for one mutex.

The benchmark with fake stores had shown neither, because a fake store follows no store list and serves no scan.

## The timestamp of a follower's read

A follower's request for a read index carried no timestamp. Its leader therefore discarded the low-water mark of its
[timestamp cache](one-phase-commit.md) and requested another from the oracle, once per scanned range: 17,000 to 19,000 requests/s on 300 stores without any traffic.

**The rule.** The request's token now ends with the newest timestamp of all reads that wait for a confirmation on that follower.
When the leader sends the read index, it records a read of the whole range at that timestamp, and raises the index to its last admitted commit.

**Argument.** Take a follower's read at r, and a one-phase or staged commit at c <= r. The commit must be refused, or be visible to the read.

| Hazard | Why it is harmless | Safeguard |
|---|---|---|
| The commit arrives after the response was sent | The cache has a span read at or above r, and refuses it. | `follower_read_timestamp` |
| The commit was admitted before | A span read's index covers every admitted commit, as before. | `read_tracking` |
| The read's own request or response is lost, and a later round's response confirms it | The later token covers every round that was unconfirmed when it was sent. A response confirms no round after its own. | `earlier_round_timestamps` |
| A retry | The read joins a new round, with a new id and token. The old id matches nothing. | |
| A duplicated or delayed message | Recording is a maximum. A response names its round, whose token was recorded before the response existed. | |
| A new term, epoch or process of the leader, or no cache yet | A new cache requests its low-water mark after the response, and thus after r was issued. | |
| A follower of format 7 | Its token has no timestamp, so the leader takes a new low-water mark, as before. A leader of format 7 does so for every token, and echoes it whole. | |
| Clocks and pauses | None is used. | |

The reads with which a follower prepares a merge or a snapshot have the timestamp 0. They return no row to a client, and a leader records nothing for them either.

The scenario `follower_scans` holds a prewrite back while a follower reads its range above and then below the commit timestamp, with 5% of the messages lost.
It repeats the first read after the commit. 400 seeds pass. It fails on seed 1 without the first safeguard, and on seed 2 without the third.
