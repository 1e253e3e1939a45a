# The cluster version

## Problem

In 3983302 both ends of a connection require equal protocol versions, and a binary raises a directory's format stamp at its first start.
A new release therefore stops every node, and cannot be undone. Merely relaxing the check would be worse: a replica ignores a field
of a Raft command that it does not know, and diverges without an error.

## Design

etcd holds a *target* and an *active* version. A missing key means 5, the version of 3983302. The transaction that gives a
new cluster its id sets both to 6. Each process has one `clusterversion.Gate`, which follows the active version.

The gate guards only the creation of data. Reading and applying never consult it, because gates advance at different
moments, and two replicas must not apply one entry differently. A lagging gate is therefore harmless, and no request waits for one.

`finalize-upgrade` has two stages:

1. It raises the target. Each node then *adopts* it: it stamps its directory, closes its connections with older processes,
   refuses new ones, and records that in etcd.
2. Once every registered node has done so, it raises the active version.

So when the first new command is created, no old process has a connection to a registered node, and none can obtain one.
That includes processes that no registry lists, such as a running `import` or `churn`. The argument uses no clock: a paused
node delays stage 2 until it resumes or an operator removes it. A restarted store or meta node reads its adoption from
its stamp before it listens.

## Options

None of these has a cost on the data path, so none was timed.

| Option | Why it lost |
|---|---|
| One stage: check the registry, then raise the version | An old binary that starts between the check and the write, or any old command, stays connected. |
| Finalize automatically once all nodes are new | The last restart would end the possibility of going back, just when the new version first carries all traffic. |
| Negotiate features per connection | Raft entries and files outlive the connection, and reach other nodes later. |
| A version per feature | No release lies between the features, so the intermediate states would exist only to be tested. |
| State the newest protocol in the node registry | Commands and nodes that are not yet ready have no record. |

3983302 parses its peer's certificate with `rangefill protocol %d` and ignores what follows. `rangefill protocol 4 to 5` thus reads as 4 there
and as an interval here. After adoption it is `5 to 5`, and the old binary's own check prints the reason.

## Traps

- **Adoption waits until the node is ready.** A store with a wrong `--join` can read another cluster's etcd, and would otherwise
  stamp its directory for good.
- **A new directory has format 6 at once,** also in an unfinalized cluster. A new store can receive a snapshot before its watch has
  delivered the version. The price is that such a node needs an empty directory to go back.
- **Closing the TLS connection's original socket is not enough.** The poller replaces it with a duplicate descriptor, so the close goes through the
  record layer, under a lock that it shares with the replacement.
- **A refusal asks etcd first.** Otherwise a statement just after `finalize-upgrade` could fail on a gateway whose watch lags.

An independent reading found two gaps in the first implementation. A restarted store that waits for a dead peer serves other ranges without
becoming ready, and its gate stayed at 5; one that has adopted before now follows the version from its start. And a store that had an id but had
never become ready had no node record, so the finalization did not wait for it. `cluster status` and `cluster remove-node` did not know that store either, and now use the same list.

## Under load

`go test ./test/upgrade -v -run Rolling -args -full` upgrades and downgrades 10 nodes twice, upgrades them zone by zone and finalizes.
One rate-limited build of 1,000,000 rows and one recorded history span all 50 restarts. Measured once, on 22 cores of a shared 32-core host:
17,440 statements and 2,298 transactions succeeded with no violation, and the index verified. A probe writes every 0.1 s, which each gap includes.

| Longest gap between a probe's writes | Seconds |
|---|---|
| Through a gateway that is not restarting | 0.23 (0.34 in the short form) |
| Through a restarting gateway | 0.4 to 1.04 |
| Through the restarting gateway of 3983302 that had received the `CREATE INDEX` | 3.43 |

Both versions close the listener and then wait up to 3 s for running statements. A client that has a second address can reconnect at once, so the test
limits only the first row; it has no probe that changes its gateway. When two gateways restart in succession, the second step has no gap of that row.
A stopping gateway can also interrupt a statement with error 1053, which the test accepts from its index probes.

`cluster upgrade --zone` still restarts one node at a time, because the quorum check answers for one node. The command first lets the given binary
query the cluster. Otherwise a wrong path, or the previous release after finalization, would stop a node that it cannot start again.
It also waits for each node's registration, which follows readiness: in one of four runs, the last node still had its old record when the command returned.

## Not covered

etcd's own peer connections state no version. A meta node starts etcd only after its peers have answered a request that does.
A finalized cluster whose meta nodes are restored from an earlier copy reports version 5, still refuses the old binary, and must be finalized again.

## Three versions

Version 7 keeps version 5 (`Oldest`) runnable. A cluster of 23a1ea9f need not have been finalized, and the rolling upgrade from 3983302 is a promise.
Treating such a cluster as version 6 would have deleted about 25 branches, but a node of 3983302 can still be connected to a node of 23a1ea9f, and would then receive commands of version 6.

A node adopts the versions up to the target one after another, and its gate opens for one only once that is active. A restarted node reads its adopted
version from its stamp, so it follows up to that version before it is ready; any later adoption waits for readiness. Protocol 6 belongs to version 7.
