# The job queue, claims and checkpoints

## Problem

Up to 60 workers and one owner coordinate thousands of subtasks through etcd. Any write can time out
and apply later, any process can pause between a decision and its write, and a build of 1,000 rows
must still finish in a few round trips.

## Decisions

**One watched prefix.** Every worker mirrors jobs, subtasks, claims, runs and the election from one
watch, so each decision rests on one consistent revision. The alternative, an owner that assigns
work by RPC, would put the owner on the data path. The price is that every worker receives every
checkpoint. To bound that, the checkpoint interval grows with the number of claims (100 ms each,
from 1 s to 8 s). Final records move to a prefix that nobody mirrors.

**Every owner write rewrites the job record, conditional on its revision.** The first sketch made
plan pages conditional only on the election key. That is wrong for one owner and one term: a page
whose commit timed out can apply after the owner has planned again, and overwrite a page of the new
plan. With the job revision as a condition, a delayed write is void. The same rule makes pause and
cancel safe without the owner: the client's transaction changes the record and deletes the claims,
so neither a checkpoint nor a publication can follow it.

**A worker starts from the mirror, not from the claim's response.** A claim whose outcome is unknown
needs no special case: if it applied, it appears under the worker's lease and is executed. A
checkpoint does need one, so it carries a random `write_id` that the worker reads back.

**Ingest subtasks are created with the scan subtasks.** Workers decide from the queue when the runs
tile the table. This saves an owner round trip between the phases, and the ingest starts even while
there is no owner.

**No claim stampede.** All workers compute the same assignment (subtask id modulo the workers, then
among those with a free slot) and leave a subtask to its assignee for 200 ms, in case that worker is
dead and its lease is not. In `TestWorkersRequestDisjointSubtasks`, 60 workers request 720 subtasks
with no collision. On a cluster of two workers, eight builds had 2 failed claim transactions.

**Lost runs are gaps.** A worker that finds no readable copy deletes the run's record. The owner
derives rescans from the part of the table that no run or unfinished scan covers, so it needs no
list of losses. Unreachable copies count as lost only after 5 s, if meta also finds their stores
dead or stalled, and while most stores are healthy; otherwise a restart of the whole cluster would
discard every run.

**A checkpoint may end inside a partition.** The design called for whole partitions. That cannot hold for
a partition that sampling underestimated, nor under a limit of a few rows per second. Such a
checkpoint stores the digest of the entries so far. A successor merges from the partition's start,
skips up to `next_key`, and compares the digest unless a run was recomputed in between. The sum over
the slices is checked at the partition's end.

**Combining is an ingest with another output.** Combining 19 runs of a million rows into one file
would break both the checkpoint bound and the memory budget. A combined run is a list of parts, one
per checkpoint, each with a span of partitions.

**Validation looks one entry past each checkpoint.** Aligning subtask boundaries to unique prefixes
would need whole entries as boundaries (up to 32 KiB each) instead of shortest separators. Reading
on to the end of the last entry's prefix, at the same timestamp, is independent of the boundaries.

**A straggler is split without revoking its claim.** The owner lowers the span's end. The holder's
next checkpoint fails its revision condition, reloads the record, and commits if its work lies
below the new end.

## Bugs found

- The look-ahead of the validation took a scan that stopped at its row limit without a row for proof
  that there was no duplicate. Found by reading the range client; it now repeats until it has a row
  or the span is exhausted.
- Executions were matched to claims by subtask id. A goroutine that hung under a revoked claim would
  have kept its worker from executing a new claim on the same subtask. They now match by token.
- The checkpoint that releases a claim was cancelled by its own effect, when the watch event came
  before the response. The data was committed, but the worker's metrics showed 3.4 of 5 million
  ingested rows. The commit now runs under the lease's context.
- A worker that reached etcd but no store declared every run lost, and the table was scanned again.
  The simulation had no such fault and no check for needless rescans; with both, seed 3 of the new
  scenario failed. A worker's own view is no longer enough, and the owner revokes its claim after
  30 s instead. The cost: if two stores answer meta but no worker, the build waits for them.
- Without any crash, stores served 103,244 rows for a scan of 100,000. The range client took the few
  rows at the end of one range for the size of the next ranges, whose sizes the directory did not
  know yet, requested several at once and discarded the surplus. It now widens its window only after
  a whole range. `TestScanBlocksLearnsNoRangeSizeFromTheEndOfARange` reproduces that cause. Ranges
  that are much larger than both their estimate and their predecessor can still be read in vain.

## Scheduling passes

Every worker watches the whole queue, and made a pass over all subtasks at each change: workers times
checkpoints times subtasks in all. A worker now reacts to its own claims at once, and to other changes
after 10 us per subtask. With 16 workers and 3,000 subtasks on an 8-core AMD EPYC virtual machine, the
workers' CPU fell from 110 and 102 s to 88 and 88 s. A pass still took a fifth of the ingest's CPU, in cache misses on
the records, so the mirror keeps each subtask's kind and completion in its slice: 77 and 68 s.
The watch events themselves still grow with workers times
checkpoints. Avoiding that needs an assignment by the owner, which would put it on the data path.

## Watch messages

etcd sends one message per revision and watch. The busy watches of a member now share 2,000 messages per second, and
the responses that wait are merged. With 60 workers that delays an event by up to 30 ms; a quiet watch, such as the schema's, never waits.

Measured on a shared 32-core host with `GOMAXPROCS=2 RANGEFILL_SUBTASK_ROWS=4000 rangefill bench --rows 8000000 --workers 40 --stores 3 --ranges 100`, alternating:

| | Build (s) | Meta nodes (CPU s) | Of that, watch and gRPC send loops (one profile) |
|---|---|---|---|
| A message per revision | 7.0, 5.8, 6.8 | 13.9, 13.0, 12.6 | 3.6 |
| Merged | 6.7, 5.6, 7.3 | 13.0, 12.2, 12.7 | 2.2 |

Wrong guess: that watches were most of meta's time. They were a third, and the total's gain is within the noise. The change stays because
it bounds the packets that compete with timestamp requests. The bytes still grow with workers times checkpoints.
