# The dashboard during an incident

## Problem

The page stayed green while a third of the statements failed. Its p99 read 0 in an outage, because a histogram counts only statements that end.
It stopped sampling without the meta nodes, and a restart of the gateway erased the incident.

## Decisions

| Question | Chosen | Rejected, without building it |
|---|---|---|
| Statements that do not end | The watchdog exports their count and longest duration, which is a third line | Adding them to the p99, which mixes two populations |
| A spike flattens the chart | A logarithmic axis | Clipping, which hides the spike's size |
| Who stores a build's charts | Every gateway, by compare-and-swap on one key of 120 points | An elected writer, which needs failover. The cost is that an unviewed gateway may win, with one point per 15 s. |

## Trial

Chromium, over HTTPS from another network namespace, against 27 processes on one shared 32-core machine, with `workload run --rate 300` and a build.

| Fault | The summary said |
|---|---|
| Duplicate inserts; a store killed | 16% of statements fail; 1 of 27 nodes need attention |
| Then a zone's stores paused | 11 ranges are unavailable; 46% of statements fail; 58 statements are stalled, for up to 15 s |
| Two meta nodes paused | The meta nodes do not answer; 100% of statements fail; 64 statements are stalled |

On a second cluster of nine processes, `CREATE UNIQUE INDEX` on `customer_id` under 500 statements/s failed in its sample after 0.16 s, and no statement failed.
A slow unique build that did reject every third statement turned the summary to "13% of statements fail" within 10 s, and the chart showed 79 failures of 236 per second.

After a restart of the gateway, the events and the build's charts were still there. The screenshots showed one defect that no test had:
without the meta nodes, every node was still listed as alive. Such a node is now `unknown`.
