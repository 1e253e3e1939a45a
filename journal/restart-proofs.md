# Restarting beside a dead peer

## Problem

A restarted replica waited for every peer, because its disk might be a recent copy ([old-disks](old-disks.md)).
With one store dead, the restart of a second took a third of the keys down for 290 s, until the lost-store
timer fired. That timer then gave up the data that the wait protected. Once only an operator may end the wait,
an ordinary restart needs a proof that the disk has forgotten nothing.

## The proofs

All need an intact write-ahead log, and a disk that names the last process that served as the store.

| Case | Proof | Counterexample that shaped it |
|---|---|---|
| SIGKILL | Two counts in `/dev/shm`, raised after each sync and before its acknowledgements. The disk has reached both. | A copy taken a millisecond before the kill. Its counts are lower. |
| Clean stop, then a reboot | A mark in the identity, written after the log's end is recorded in Pebble | A file-by-file copy with a new mark and an old log. It has too few frames. |
| Any restart, if the peer died first | The identity lists the peer as fenced: nothing was sent to it since | A copy from before the peer returned. Meta persists a later sequence before the first message, and refuses that copy. |
| Any restart, if the peer died later | The peer's own fence, relayed by the third replica ([old-disks](old-disks.md)) | |

A proof covers one process. A start without one marks every replica in its log record, and no later proof clears
that mark. Otherwise two restarts in a row would turn an old disk into a complete one.

## Options

| Question | Rejected | Chosen |
|---|---|---|
| Where is a fence recorded? | In meta, per pair of stores. That is up to 90,000 records at 300 stores, and a restored meta would revive a withdrawn fence. | On the store's disk. Meta only persists one sequence number on request. |
| How is a peer's return noticed? | A hook in the receive path | The echoed tick of an outgoing batch changes. The cost is one atomic load per batch while no store is dead. |
| What if meta was restored with the store? | Trust etcd's record of the last process. A backup of both, taken after a clean stop, then passes. | Without shared memory, the meta leader's process must have seen the store's sequence rise. A restore restarts that process. |
| How are a file's identity or change time used? | As evidence of a copy. A block-device snapshot keeps both. | Not at all |

The third choice has a price. If all machines reboot and one store never returns, the ranges wait for the operator.

## A wrong guess

The first version registered the new process with meta and then wrote its id to the disk. A kill in the few
milliseconds between lost every proof, which seemed too rare to matter. The simulation, with one store dead for
good, stalled for that reason in 3 of 300 seeds. The store now registers twice, and until the second time both ids
count. 800 seeds then passed.

## Results

Measured with `go test -tags gms_pure_go ./test/chaos -v -run BesideDead -args -full`, one run each, under load and
during a build, on a shared 32-core virtual machine. The time runs from the request to restart until one statement has
locked a row in each of 20 ranges. The histories passed.

| Fault | Served after (s) |
|---|---|
| A peer dead, SIGKILL | 0.89 |
| A peer dead, clean stop without shared memory | 0.82 |
| A zone dead, SIGKILL | 0.88 |
| Power loss 5 s after the death | 0.83 |
| Power loss 5 s before the death | 0.89 |

[On separate machines](figures-of-3bddb47.md#outages-on-separate-machines) the same faults took 1.4 to 4.0 s. There a dead peer is silent instead of refusing connections, which is the likely cause.

## Two processes of one store

Each proof assumed that the previous process had ended, and that no other was starting. The docs asked the operator to ensure that.
Reading the start sequence for what happens otherwise gave five histories in which two processes count in different quorums.

| History | Rule now | Test |
|---|---|---|
| A copy starts on the machine of a paused original, and has reached its counts. | The mapping of the record holds a `flock`. Without it there is no proof. | `TestSyncRecordOutlivesItsMapping` |
| Two copies of a cleanly stopped disk both register before either names itself. | The second registration is a compare-and-swap on the start sequence. | `TestOnlyOneOfTwoCopiesTakesOver` |
| A refused process registers again under its own id, and a retry of that request finds it to be the last one. | It takes a new process id, and a process that has not taken over passes on only the recency that it found. | The same |
| A peer withdraws its fence between the copy's two registrations, or before its event loop has seen the new start sequence. The copy relies on that fence. | Fence versions come from the second registration, and a released fence admits only batches to the latest process. | `TestReleasedFenceAdmitsOnlyBatchesToLatestProcess` |
| A peer's connection still leads to the original, which counts the votes and acknowledgements that were meant for the copy. | A batch names its addressee's start sequence. | `TestSupersededProcessDropsBatchesToItsSuccessor` |

A lease from meta would have been one rule instead of five, but it needs a bound on pauses, and it stops every store during an outage of meta.

## An operator's confirmation

No rule at a restart can tell a disk after a power loss from a recent copy. If a site lost power and one machine stayed down, the only remedy was to give that machine's disk up,
which takes the same risk and also discards a good copy. `cluster confirm-disk` states instead that a disk has not been restored since the cluster was last healthy.

**Argument.** Raft needs a replica to remember what it has synced. That fails only through a restore, which the operator excludes, or through damage, which the node looks for. A confirmed node then restarts as in plain Raft.

| Hazard | Rule |
|---|---|
| A later copy of the disk contains the confirmation. | It is in shared memory, and the next start consumes it. |
| The operator cannot know of a damaged log, or is wrong. | A start that finds damage, missing syncs or another last process ignores it (`sign_of_loss`). So does a meta node whose files are a copy, or are behind its shared memory. |
| The store has usually restarted already, which marked its replicas and erased that evidence. | A replica's mark says whether every restart since it was set was without such a sign, and only then is cleared (`earlier_sign_of_loss`). That is store id 0 in its list of fences, which has exactly this lifetime. |
| A store that may have forgotten a whole replica makes a new one wait too. | The identity says whether any start ever found a sign. If none did, a confirmation completes the history. |

The first version lacked the last rule, and builds stalled in the scenario `power_loss_beside_dead_store`. In `confirmation_after_disk_loss`, the operator confirms damaged disks; it fails without either safeguard.
The simulation has no etcd, so only `TestConfirmedDisksServeAfterPowerFailureOfSite` covers meta.

**Remaining risk.** Damage to [both copies](bugs/damaged-last-frame-loses-write.md) of the last synced frame together with a power loss passes for a torn write. A write is then lost if only that disk and the absent one had it.
A disk that once showed a loss, or that restarted without a proof under 3983302, gets no complete history, so ranges that it creates late still wait.

## A second device

`--sync-record-dir` moves the counts from shared memory to a file on a device that is never restored, so the first proof also covers a power loss, without an operator.

**Argument.** The proof needs only that the record is at or above everything acknowledged, and is in no copy of the disk. The record is synced after each sync of the log or the database, and before
that sync counts as finished. A power loss between the two leaves the disk ahead of the record, which passes. A store's record fits one sector. A meta node syncs each counter as it changes, so a power loss leaves a state that a crash could.
A node that cannot use the directory exits, because it would leave an outdated record.

The scenario `second_device` cuts the power beside a dead store, or restores disks, and fails without `sync_record_flush`. The injected power loss of real processes does not reach this file, so meta's syncs of it are untested.

**Cost.** Each batch has a second serial sync, and the log's asynchronous write is not used. A record is outdated once its node has run without it, and must then be deleted.
The record in shared memory is outdated in the opposite case, so a start with the flag removes it unless another process has it mapped. That is what a reboot does, so no proof changes.
A record that is written periodically would be cheaper, but a copy from within its last interval would pass.

## What is still assumed

- Shared memory is trusted unless meta has [resumed without a proof](bugs/restored-machine-votes-with-old-disk.md). That is wrong only if the disks of
  the store and of the meta nodes served on other machines, and copies of one moment return to the first without a reboot.
- A snapshot of a virtual machine with its memory is no restart, and no proof applies.
