# Copysets

Placement was random, so a store shared ranges with every store of the other zones: 667 at 1,000 stores. An idle peer sends nothing, but each has
connections, and the fewer messages a peer gets, the fewer share a frame and the more are followed by a probe.

## Design

The stores are partitioned into copysets of about 24, with an equal share of each zone. Below 36 stores there is one, and nothing changes.

| Event | Rule |
|---|---|
| A new table, index or `range split` | Each range goes to one copyset. A copyset that lacks a zone gets none. Other splits keep their stores. |
| Repair, draining, a full disk | The zone comes first, then the own and the two adjacent copysets: 23 receivers for 16 senders. |
| Balancing | One replica moves within a copyset of the other voters. Between copysets, all three move at once, and only if each lowers the variance, so balancing still ends. |
| An upgrade, or a store that changes its copyset | Nothing moves. Old ranges keep their peers until a `range split` scatters them again. |

The partition is a function of the store list, so it needs no record and no format. A store's rank in its zone, lost stores included, selects its copyset. Later stores fill the smallest one,
with ties broken by a hash. Over 200 replacements among 1,000 stores, each reassigned 3.4 other stores.

| Not built | Reason |
|---|---|
| Overlapping windows on a ring | A new store's share would have to pass through its neighbours, which moves more data. |
| A hash of the store id | Copysets would have, say, 5 stores of one zone and 9 of another, and their loads would differ as much. |
| Repair to any store | The 16 senders are the limit anyway, and each would gain hundreds of peers. |

## Movement

From the planner's model (`go test -v ./internal/meta/scheduler -run Growth`), with 150 replicas per store and three zones. Balancing stops within 10%, so it may move less than the share.

| Stores | Snapshots | The new stores' share | Most peers of a store |
|---|---|---|---|
| 96 to 97 | 123 | 148 | 17 |
| 96 to 120 | 2,688 | 2,880 | 16 |
| 24 to 96 | 2,664 | 2,664 | 16 |
| 105 to 108 | 404 | 435 | 51 |

Wrong guess: at most 40 peers in the last row. There, a fifth copyset takes stores from the others, and its empty stores are filled with their ranges. Adding a whole copyset at once avoids that.

## Cost per write

All figures are measured, with variants alternating. "Without" is the same commit with `copysetSize = 2400`.

| Run | Peers | Stores' CPU per statement (ms) | Raft frames per write | Stores' memory (GB) |
|---|---|---|---|---|
| 60 stores, without | 59 | 1.59, 1.78, 1.76 | | |
| 60 stores | 29 | 1.71, 1.64, 1.57 | | |
| 96 stores, without | 64 | 2.16, 2.44, 2.10 | 9.2, 9.0, 9.2 | 12.2 to 12.4 |
| 96 stores | 16 | 2.37, 1.88, 2.00 | 7.6, 7.6, 7.6 | 11.0 to 11.2 |
| An earlier prototype on 60 stores, without | 59 | 1.29, 1.30, 1.21 | | 7.2 |
| The prototype, with fixed triples | 4 | 0.98, 1.03, 1.03 | | 6.4 |

The first pair is the baseline of `bench --scenario live --rows 150000000 --stores 60 --workers 12`, on a 32-core AMD EPYC virtual machine that ran nothing else. The others ran
`workload run --read-share 0 --updates-only --uniform-share 1` on 10 reserved cores of a busy Xeon host: 2,000 writes/s to 4,800 ranges in memory, and 3,000 to 3,000.

## Repair

`go test ./test/scale -run '^$' -bench Repair -benchtime 1x -stores N -ranges M`, with simulated disks of 150 MB/s; one run each.

| Stores; lost data | Without (s) | With (s) |
|---|---|---|
| 96; 20 GB | 4.8 | 11.4 |
| 1,000; 400 GB | 12, and 20 to 33 in three further runs | 214, from 14 peers, whose disks need 192 |

## Decision

Copysets stay, although their gain in CPU at these sizes is within the noise. Frames and memory per store stop growing with the cluster, and a second failure is less likely to cost a quorum.
Repair begins after 5 minutes, so a dead store's ranges depend on 16 peers for 514 s, instead of on 667 for 312 s: a projected 25th of the risk, for 42 times as many ranges if it happens.
Repair time is inversely proportional to `copysetSize`. Random placement is the parent of e22405cb.
