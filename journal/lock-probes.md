# Lock probes and a restarted leader

## Problem

The lock sweep up to a timestamp m skips a range if each replica has applied its whole log and has no lock. The leader records its probe as a read at m, so it stages no later prewrite at or below m.

The probes are not simultaneous, and a leader sends an entry before its own sync. Probe both followers. Then the leader sends them a staged prewrite, loses it in a crash, restarts and is probed. All three were fully applied,
yet the entry commits. The sweep would then let garbage collection or a drop delete what decides that transaction. This was found by reading and reproduced in the replication core, but not through SQL.

## Rule

Each answer lists, for every member, the greatest start sequence that the replica knows. The range is skipped only if all lists are equal. Otherwise its leader scans the locks after a read index round.

## Safety argument

The oracle issued m before the first probe. Take a prewrite that is staged at or below m and commits. Its leader's low-water mark was below m, so that process led, and had registered, before any probe.

- **That process answered the probe.** If the probe was first, it refused the prewrite. Otherwise the entry was in its log. It was then not fully applied, or has applied the entry, or has applied another one in its place, after which the entry cannot commit.
- **A later process of its store answered.** Start sequences rise with each registration, and the lists are equal, so every replica has ignored the earlier process since its own probe at the latest.
  The first replica to receive the entry from that process therefore had it at its probe, with the same three outcomes. If it has lost the entry in a restart of its own, the same holds for those to which it had passed the entry.
- **An earlier process answered,** on the original of a copied disk. A voter that has elected the leader knows the later sequence, so the lists differ.
- **Another epoch.** A prewrite of an earlier epoch has applied before the probed epoch began, or is rejected. A later epoch had committed before the probes, so a replica had its entry.

No clock is involved. A lost reply, a recovering replica and a store whose loss was accepted give no list, and neither does a store of the previous release. During a rolling upgrade, the sweep therefore wakes the ranges of those stores.

Two buffers lie between the test of a batch's start sequence and the log, and each was a further gap. Raft holds the entries of the current iteration, so the probe first moves them to the log.
An append waits while the file of an ingest is fetched, so its start sequence is tested again afterwards.

`TestLockProbesCoverEntryOfRestartedLeader` runs the replication core through these orders, and `TestPieceIsLockFreeOnlyOnAllReplicas` the comparison. Each case fails without its safeguard. The simulation has no scenario for them.

## Options

| Design | Outcome |
|---|---|
| Probe the followers again after the leader | Not built. The entry can still be in the network. |
| A former leader raises its term at a restart, and the terms must be equal | Not built. The first sweep after a restart would cause an election in each of its ranges. |
| **Equal start sequences** | Chosen. Stores learn them from meta's store list, so no range wakes. |
