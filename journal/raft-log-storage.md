# Where Raft entries are stored

## Problem

Entries were Pebble keys. Each was inserted into the memtable that also holds the data, deleted again
at truncation, and flushed. Each sync appended to Pebble's write-ahead log through its flusher goroutine,
and also wrote out all applied data. The flusher was 14% of a store's CPU and the event loop's batches 4.5%.

## The cost of a sync

One writer, 500 bytes or one 4 KiB block per sync, ext4 without a journal, on an 8-core AMD EPYC virtual machine:

| Method | Latency (µs) | CPU (µs) | Context switches |
|---|---|---|---|
| Append to a preallocated file, `fdatasync` (Pebble until it recycles a log) | 315 | 206 | 5.4 |
| Overwrite, `fdatasync` | 157 | 100 | 3.2 |
| **Overwrite with `O_DIRECT`, `fdatasync`** | 154 | 103 | 3.2 |
| Overwrite with `O_DIRECT` and `O_DSYNC` | 195 | 145 | 3.9 |

Direct writes are no faster on an idle disk. They were chosen because, beside 700 MB/s of bulk writes on a
32-core machine, the p99 of a buffered overwrite rose from 0.72 to 1.5 ms, and that of a direct one
(with `O_DSYNC`) from 0.62 to 0.88 ms.

## Options

| Option | Verdict |
|---|---|
| A log engine for all Raft state | Not built. Splits, merges, snapshots and removals change log and data atomically, and each would need a protocol between two stores. |
| Entries as Pebble `LogData` records | Not built. Pebble deletes a log once its memtable is flushed, and the sync would cost the same. |
| **A write-ahead log (WAL) for ordinary appends only** | Kept. Everything unusual still takes the old path, so no atomic change spans both. |

An append is ordinary if it continues the log in the same term, changes no vote and has no file or
membership change. It goes to the WAL and stays in memory, where its truncation is free. After 16 MiB
the WAL switches to its other file, and a checkpoint saves the remaining entries to Pebble, 16 logs per
iteration. The old file is then renamed off the critical path. The files are not filled with zeros
first: 300 stores on one host would write 10 GB at start. Their first pass appends, as Pebble did.

Two traps, each with a test that fails without the safeguard:

- A log sync used to make all earlier Pebble writes durable. A follower could now acknowledge an entry that
  follows an unsynced snapshot or split. The first append to a log therefore goes to Pebble
  (`TestLogMatchesMemoryStorage`).
- A range that nobody truncates, because a follower is down, still needs its entries when their file is
  reused (`TestAcknowledgedWritesSurvivePowerLossAfterCheckpoints`).

## Damage

Replay used to stop at the first invalid frame. One flipped bit thus dropped every later entry without a word, and
once the only other holder was declared lost, the rows were gone. The chaos seeds missed it because they damaged only segment
and run files, and never kept the other holder down until the timer fired.

| Evidence | Finds | Cost |
|---|---|---|
| A valid frame behind an invalid one | Damage before the last frame | None |
| The number of synced frames, recorded with every sync of Pebble | A missing, truncated or outdated file, and a damaged last frame, up to 500 ms before the crash | One small key per sync of Pebble |
| The same number in the first frame of each file | A loss at the end of the retired file, which the next file's frames would otherwise make up for | A few bytes per 16 MiB |
| The same number in shared memory ([restart-proofs](restart-proofs.md)) | The last 500 ms too, unless the machine rebooted | Two stores to memory per sync |

A second sync per frame, for a commit mark, would close the last gap and double the latency. It is not needed: after a reboot
without a clean stop the store has no proof, and asks its peers anyway.

`TestReplicaWithLostWALRecoversFromAppliedState` failed 16 of 100 runs under `-race`, with no loss reported. In all 16 the whole log was in
Pebble when the test removed the files, so nothing had been lost. The test now waits for an entry that only the WAL holds.

## Result

One idle 32-core AMD EPYC virtual machine, `cluster start --stores 6 --workers 2 --gateways 2`, 2 million rows
in 1,000 ranges with the index public, `workload run --rate 7000`, three alternating runs of 677b6c0 and its parent.
The event loop and the syncs are those of one store.

| | Pebble | WAL |
|---|---|---|
| Store cores | 7.25, 7.10, 6.75 | 6.68, 6.35, 6.30 |
| Event loop busy | 35%, 29%, 23% | 22%, 18%, 18% |
| Mean sync (ms) | 0.69, 0.69, 0.67 | 0.43, 0.41, 0.41 |
| Syncs/s | 1,207, 1,157, 1,140 | 1,456, 1,450, 1,427 |
| Write p50 (ms) | 7.0, 6.7, 6.2 | 5.7, 5.1, 5.2 |
| Write p99 (ms) | 15.7, 14.9, 13.9 | 13.0, 11.7, 11.4 |

The guess was a larger gain in CPU. Faster syncs are also more frequent, so context switches did not fall.
The costs are 32 MiB of disk per store, a whole block per sync, and up to a second of commands to apply
again after a crash. Memtables of 4 or 64 MiB instead of 16 changed nothing measurable
(1,038 and 1,025 µs of store CPU per statement, against 1,018 and 1,069, on 8 cores).
