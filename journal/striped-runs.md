# Striped runs

## Problem

Each run went whole to two random stores. At 12 billion rows on 300 stores, every merge therefore fetched from all 300 and waited for the slowest: 1.3 million requests, and 29% of the ingest's time.
A store held 14 runs on average, with a standard deviation of 4, so the fullest one served nearly twice the mean. A scan sent nothing until it had sorted its whole run, and one slow upload took 9 s against a mean of 1.6.

## Design

A run is cut into stripes of adjacent partitions, each a file in the format of a run. The copy of stripe g that merges read goes to group g of the stores. A stripe's upload starts while the sort produces the next one.

- **The count is half the square root of the stores:** 8 for 300, and 15 for 1,000. With S stripes, uploads grow with S and fetches with stores / S. An upload has two copies and their syncs, and is assumed to cost four fetches. Stripes have at least 1 MiB.
- **Consecutive runs of a worker rotate through the group,** which is more even than a hash.
- **A stripe without entries has no file,** and one with over three times its share may go to any store. Otherwise all concurrent scans for an index that correlates with the primary key would write to one group.
- **Ingest subtasks are interleaved over 7 regions per stripe,** so that all groups serve merges at once.
- **A slow transfer moves to another store.** Once three quarters of a run's uploads or of a merge's fetches have finished, one that has taken four times their mean, and 500 ms, is cancelled. The second attempt is never cancelled.
  An average per store was rejected: a worker uploads to each of 300 stores less than once per build.
- **Only the first stripe's stores confirm the claim.** Confirming all would send etcd 90,000 linearizable reads in a scan of 6 s (projected).

## Safety argument

| Hazard | Why it is harmless |
|---|---|
| A worker crashes between two stripes | One checkpoint names all stripes, after both copies of each are synced. The files of an unfinished run have no record. |
| A zombie's stripe arrives late, and no store confirms its claim | Its name contains the zombie's fencing token, so it replaces no other file. Only the zombie's checkpoint could name it, and that is conditional on the claim. Stores delete all runs of a job that has ended. The confirmation has never been what keeps a run unread. |
| A cancelled upload completes anyway | The part does not list that store, or lists it after a second upload of the same bytes. |
| Both copies of one stripe are lost after other stripes were ingested | The merge deletes the whole run, and its rows are scanned again. As with any lost run, two scans differ only in entries that have a newer version in delta. |
| A part is omitted from a merge | A merge skips only the parts outside its partitions, and the scan checks that its stripes' entries add up to its rows' records. |
| A node of d859ed1e | It reads runs of several parts, which combines have always written, and it confirms every claim. |

No clock is involved: a timeout only selects another store. The simulation uses 1 to 3 stripes, depending on the seed. `TestRunIsNotCommittedBeforeItsLastStripe`, `TestLostStripeRescansOnlyItsRun` and `TestStripesOfZombieAreNeverRead` cover the table's first, fourth and second rows.

## Figures

One measured run each, on 48 stores on 24 machines with [a worker on each](workers-beside-stores.md), and 1.92 billion rows. That cluster has only 3 stripes.

| | Build, s | Scan ends, s | Ingest: 50%, last worker, s |
|---|---|---|---|
| Stripes | 22.7 | 10 | 19, 23 |
| `--run-stripes 1` | 30.4 | 9.5 | 18.5, 26.5 |

**This shows no gain by itself.** The median worker finished as early without stripes. The second run's tail was one machine with 5 of its 8 cores stolen. The gain, if any, needs hundreds of stores, where a merge contacts 37 instead of 300.

## One level for 100 billion rows

A merge reads at most 16,384 runs, and a [second level](two-level-shuffle.md) doubles the shuffle's bytes. If runs of 4 million rows would exceed three quarters of the merge width, and runs of up to 16 million would not,
the plan raises the checkpoint limit and the scans' checkpoint interval by that factor. For 100 billion rows and 200 workers of 4 GiB, it plans 8,000 runs of 12.5 million rows, 32,768 partitions and a merge width of 12,288.
A crash then redoes up to 15 million rows per subtask. Only the plan is tested; no build of that size has run.
