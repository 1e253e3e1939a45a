# Large partitions, and the requests of the shuffle

## An ingest that never finished

Partitions were cut by rows. With 0.4% of the rows holding 3,000 bytes, one partition had nearly all bytes. A successor
of an interrupted claim merged it from the start to skip the committed entries, and fetched each run's next
kilobyte in its own round trip. After 30 s without a checkpoint the owner revoked the claim, and the next one began again.

Cuts by bytes, and a write of the subtask's record while a merge is still fetching, ended the livelock.
The rereading needed a way to enter a slice in the middle:

| Option | Verdict |
|---|---|
| The checkpoint stores an offset per run | Up to 16,384 numbers in a record that every worker receives, and no help for a split |
| **A seek index per large slice** (c2be541) | A few keys with offsets and running digests. A typical slice is too short to have one. |

The digests let any section be verified alone, so a checkpoint no longer carries them. The cost: what an interrupted claim has
committed of its last window has passed the block checksums and the order check, but is never compared with a digest.

## A plan that is wrong

The sample ignored updates, so `created_at = NOW()` in a tenth of the rows gave one partition 17 times the median. A sampled
row is now looked up in delta. `rangefill bench --rows 10000000 --ranges 100 --index '(created_at)'` then took 1.86 s and 854
CPU ns per row, and with `--redate` 1.60 s and 850 ns (measured once each, on a heavily loaded 32-core host).

Rows can also change after the plan. A worker that opens a partition of three times the planned size takes cut keys from its seek
indexes, and adds the pieces as subtasks (f5f555a). The owner would have to read every manifest to learn the same. Every piece
reads the slices without an index whole, so the number of pieces is limited to about double the bytes read. The gain in time
was not measured.

## Requests

A partition took two requests per store, one for the manifest entries and one for the slices. The store now follows the
entry itself, within a byte limit (7562ade), and 128 stores are asked at once instead of 32. At 300 stores that is 3 rounds
instead of 20. Placing each group of partitions on few stores would cut the requests to the square root, but a dead store would then
hold a part of far more runs. It was not built.

A combine wrote the list of all its parts at every checkpoint. Each part now has a key that no one watches (cc720d9), and the
readers of a streaming merge refill together.

**60,000 runs.** `RANGEFILL_CHECKPOINT_ROWS=1000 rangefill bench --rows 60000000 --ranges 600` combined them and verified, in 389 s
on a host with a load of about 100. The largest process had 776 MiB. The limit applies to the ingest too, so this shows that the
path works, at about 400 checkpoints per second, and not how fast a real build of that many runs is.

**Still open.** Every worker watches every checkpoint. Watching only claims and completions would need another key layout, and a read
before each claim.
