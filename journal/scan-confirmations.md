# Scans without a read index round per range

A block scan opened each range with Raft's ReadIndex. With 600 rows per range, that round cost more than the rows: a goroutine, two frames,
a tick of the woken group, and the Raft state of a follower.

## The rule

A point read already asks a follower to [confirm its leader](../docs/transactions.md). A scan now does so for a whole window of up to 1,024 ranges.

1. It sends each follower store one `DescribeLeaderships` request, for the ranges of at most 4,096 rows, which leaders scan anyway.
2. It passes each answer to the leader in its `ScanBlocks` request.
3. In one event, the leader compares the answer with its own description, records the read in its timestamp cache, and checks that it has applied the read index.
   It opens the view later, without waking the group.

Any range that fails a step gets a round, as before. So does a follower's only range, since a request costs as much as two rounds.

## Safety argument

The oracle issued the scan's timestamp r before step 1. The scan must see every commit at or below r, or its lock.

| Hazard | Why it is harmless | Safeguard |
|---|---|---|
| A deposed leader | The follower and the leader form a quorum, and each was in the leader's term at some time after r was issued. So any later leader was elected after that. Its low-water mark is above r, and so is the commit timestamp of a two-phase transaction that it prewrites. | `scan_confirmation` |
| An entry that is committed, or an admitted one-phase commit, but is not applied | The leader requires its applied index to cover its commit index, its term's first entry and every admitted commit. | `confirmed_scan_index` |
| A one-phase or staged commit at or below r that arrives later | The cache has recorded a read of the span at r, and refuses it. | `confirmed_scan_read` |
| Pauses between the steps; clocks | Only the order "r, then each answer" matters. The view is of the admitted replica object, whose state only advances, and which refuses views once a snapshot replaces it. The timeout of 250 ms only selects the round. | |
| A split, merge or move | Both answers and the view require the same epoch. A frozen range is refused at step 3 and at the view. | |
| An old disk, a copied disk or an accepted loss | `DescribeLeadership` is unchanged: a recovering replica gives no answer, both name the same two start sequences, and neither counts a store whose loss was accepted. | |
| Another store at the follower's address | The request names the store id. | |
| Lost replies and retries | A confirmation is used for one attempt. A retry, also after the resolution of a lock, takes a round. | |

The scenario `confirmed_scans` scans a table of nine ranges under writes and deposed leaders, and compares the result with a later scan at the same timestamp that takes a round per range.
400 seeds pass, and it fails without each of the three safeguards. Wrong guess: its first version also "failed" without them, but only because it expected the rows of a chunk in order.

## Options

| Option | Outcome |
|---|---|
| Batch the rounds in the store | Not built: with 60 stores, a request has 17 ranges and they have up to 29 followers, so few frames would merge. |
| The lock sweep's rule: every replica has applied its whole log | Rejected. It would need no leader, and so spare the elections after a restart, but it was [unsafe at the time](lock-probes.md). |
| Followers confirm the leader | Kept. |

## Figures

Measured on 22 shared cores of a Xeon virtual machine at a load average of 40 to 70, with the data in memory. 18 stores, `workload init --rows 18000000 --ranges N`, a restart, and then four times `CREATE INDEX` without traffic.
The rows show the last three, which were not alternated. The first also elects every leader, and took 44 CPU seconds before and 26 after.

| Variant | Rounds | Raft frames | Stores' CPU seconds |
|---|---|---|---|
| 30,000 ranges, before | 30,100 | 54,000 to 58,000 | 15.3, 17.2, 11.9 |
| 30,000 ranges, after, also with [unloaded followers](thousand-stores.md#the-cost-of-a-range) | 940 to 1,060 | 4,300 to 6,100 | 7.6, 9.7, 10.0 |
| 30 ranges | 148 | 2,500 | 3.0, 2.9, 2.6 |

In a profile afterwards, `ScanBlocks` had 10% of the stores' CPU, the scrub of the tiny files 15%, the event loop 7% and garbage collection 4%.
