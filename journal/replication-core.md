# A deterministic replication core

## Problem

Replication was two objects of about 125 methods each, with real timers, goroutines, global randomness and
loops over maps. The simulation could only model it, so it missed a bug in the real code: a recovering
replica applied uncommitted entries ([old-disks](old-disks.md)).

## Options

| Option | Outcome |
|---|---|
| Only pass a `concurrency.Runtime` to the old package | Enough for a replay by seed, but nothing would keep a wait or a timer out of a decision. Not built by itself. |
| A core that returns its effects in a `Ready` value, as etcd-Raft does | Twelve kinds of effect would each need a slice and a dispatch loop. A split must also be visible in Pebble before the same iteration serves its children. Not built. |
| **A core that calls two interfaces** | Chosen. `Storage` never waits for a sync. `Driver` only starts work, whose outcome returns as an event. |

`store/multiraft` is the core, and `store/replica` its driver. The package boundary is what keeps the
driver's goroutines away from the core's fields. A replica has seven parts, each with its own fields:
election, log replication, recovery, requests, apply, range changes and snapshot transfers. They are
values inside the replica, so each costs one pointer and no allocation.

The coordinators of splits, merges and moves stay sequential code in the driver. Every step is validated
when it is applied, so a coordinator decides only progress; as state machines they would be longer and no
safer. The driver takes its goroutines and timers from the runtime, so the simulation runs it too.

Four tests that need exact interleavings used to start three or four stores with real timers. They now run
on one goroutine, and the core's whole test binary takes 0.1 s (measured, `go test ./internal/store/multiraft`).

## Commands of a newer binary

Protobuf skips what it does not know. An unknown command was rejected, and an unknown field ignored, while
the applied index advanced: replicas of different versions would diverge silently.

- Checking the decoded message through `protoreflect` allocates for every nested message.
- **Chosen:** a table compiled from the descriptors walks the encoding, and refuses unknown fields and enum
  values. Entry types, command classes, stored records and snapshot headers are checked too.

Halting alone would have been a new fault. A client's unknown fields survive decoding and encoding, so one
request could have stopped all three replicas. The leader therefore runs the same check before it proposes.

## Cost

A replica's struct grew from 720 to 760 bytes, within the same size class of the allocator. With 20,000 replicas
per store, electing and writing every range took 3.2 s against 3.3 s before, and doing so after a store's failure
3.5 s against 3.7 s (one run each, `go test ./internal/store/replica -cpu 4 -bench ManyRanges`, on a busy 32-core
AMD EPYC virtual machine).
