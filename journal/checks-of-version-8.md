# An independent check of cluster version 8

A model that wrote none of the code read the rules that are new since d859ed1e, and tried to break them on real processes, up to commit 4208d970.
It found no lost write and no wrong answer of the cluster. It found four bugs in what a MySQL replica receives. All runs had 4 cores of a busy, shared host.

## Finds

| Trigger | At the replica | Fix |
|---|---|---|
| `UPDATE t SET a = a + 1` on a unique column, in a table that has no primary key there | Error 1062. A hash scan ignores the order within one event. | A dependent update starts an event. |
| `ALTER VIEW V` of the view `v` | Both views exist, without an error. | A view keeps its spelling. |
| `ADD COLUMN ... JSON DEFAULT (JSON_OBJECT('a', 1.50))` | The existing rows have 1.5, without an error. | The default keeps its types. |
| `RENAME TABLE t TO old, new TO t` under `--tables`, if `new` is the older table | "Table 't' already exists" | Drops come first. |

Each was repeated on a real replica after its fix. Two `CHECK`s of one name still stop a replica. [The edited tests](edited-fault-tests.md#since-d859ed1e) had four weaker cases that are restored, and one safeguard without a test.

## Histories

A recorder outside this repository ran 13 or 15 nodes under up to 150 clients, range churn and overlapping faults, and checked what the clients received. In the first eight runs, 120 faults had a meta node among their targets.

| Run | Operations | Faults with an effect | Builds | Interrupted claims | Stale tokens rejected |
|---|---|---|---|---|---|
| All workloads, with empty disks | 74,974 | 53 | 4 | 36 | 2 |
| The same with a MySQL replica; once with an old meta disk and moving keys (3 runs) | 205,888 | 154 | 16 | 16 | 5 |
| A rolling upgrade from d859ed1e and its finalization, mostly under faults of meta | 67,318 | 43 | 12 | 4 | 0 |
| Throttled builds with 3 stripes and workers on the stores' hosts (2 runs) | 123,400 | 185 | 45 | 101 | 4 |
| The same with `--run-copies 1` and an empty disk, which rescanned 6,235 rows | 41,349 | 43 | 6 | 52 | 2 |
| Moving keys without faults | 46,541 | 0 | 1 | 0 | 0 |
| A replica's run and a builds' run again, at commit 9b689ce2 | 101,375 | 128 | 25 | 59 | 5 |

Ten runs had no violation. In the first, a store lost its disk 2 s before two others rebooted, so their ranges [waited for an operator](../docs/recovery.md) and a backup timed out.
The two restarts for `confirm-disk` counted as exits, and every check of the data then passed. The 45 builds had scan groups and rescanned no row. Stale tokens remain rare: pauses of up to 9 s, with leases of 2 s, gave four.

Each replica ended with equal rows. In the four logs, of 114,777 transactions, 501,584 row images equalled the previous image of their row, and 18,070 acknowledged transactions were whole and in real-time order. Removing one transaction failed that check.

## Rules

| Rule | Read | Tried | Not reached |
|---|---|---|---|
| [Timestamps](leaderless-timestamps.md) | All | 14,423 writes, each read through another gateway, while the meta nodes went from 3 to 5, 2 and 3 under pauses and kills. Of 8,166 `AS OF` reads, none was wrong and 9 were refused. After `recover-meta`, the former majority served no commit, whether restarted or resumed. | Clock steps, skew, the order across `accept-old-meta` |
| [Lost updates](lost-updates.md) | The rule, not every caller | 85 histories, with column changes, aliases, joins, and reads through indexes and generated columns | Cascades |
| Dropped indexes; the advancing `SERIALIZABLE` snapshot | The gateway and the catalog | 52 write skews across drops, replacements and column changes, which all got 1213; 4 deletions of a parent after a new child index | Faults meanwhile |
| [A row with its lock](explicit-transactions.md) | All | About 90 pairs of a statement and an earlier write or schema change | An import in between |
| [Empty spans](empty-spans.md), case bits, substituted keys, wide files | All but the wide layout | 8,028 scans of mostly dead keys against lookups, under 13 faults and 105 range changes. 5,290 comparisons of an index or a block scan with a row scan. | MySQL as the reference |
| [A follower's read timestamp, group commits](control-traffic.md), prefetched ids | All | The histories; explicit ids in and beyond a prefetched block | Over 32 stores; a copied disk in a group |
| [Stripes](striped-runs.md), [scan groups](workers-beside-stores.md) | The writers, not the merge or the deferred subtasks | The 51 builds | Two shuffle levels |
| [Versions](version-reads.md), [the binlog](binlog-recording.md) | All but the stores' poll, the log of recent writes and the encoding of values | About 80 sequences of schema changes, imports and restores; a pause of 45 s with a retention of 1 s; 16 ways to read a dump's position. A purge, a new log and `accept-old-meta` gave error 1236, and `recover-meta` an equal replica. | Losses of stores; a backlog that spills |
| [Incomplete marks](incomplete-marks.md) | All | Its script, with and without the wait | |
| A meta database ahead of its log | All | Only the histories' kills and power losses | See below |

## Leads from reading

- A member that lowers its applied index repeats the entries after its last write. A put that failed under `NOSPACE` could then succeed, if a later entry had already cleared the alarm in its database. Only the comparison of hashes would notice. This was not reproduced.
- A command of d859ed1e whose connection is open at the finalization may take one issuer's answer for consecutive timestamps, until that connection is closed. No node can, since all have adopted the version. This was not reproduced.
- Wrong guess: that a restore brings encoding 3 into an unfinalized cluster. It refuses such a backup.
