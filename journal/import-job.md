# Import as a job

## Problem

One client process parsed and sorted all input on at most 16 cores, through temporary files on its own disk, and a crash discarded
the load. The job pipeline can sort any source whose spans can be read independently and repeatedly. A CSV file is no such source:
an offset does not reveal whether it lies inside quotes, which line it is on, or how many generated ids precede it.

## Dividing a file

| Option | Result |
|---|---|
| Cut at the next line break | Not built. The second line of a quoted value can be a valid row, so it stores wrong rows silently. |
| Guess each boundary, and let the preceding span confirm it | Not built. It saves a read, but a wrong guess needs the exact method anyway, and line numbers and ids remain unknown. |
| One worker reads each file once for its boundaries | Not built. A single large file would be limited by one connection. |
| Workers survey pieces in parallel, and the owner combines the results | Chosen |

A survey reports a piece's line count, the parity of its quotes, and its first line start under each parity. A prefix sum then gives exact
boundaries. With generated ids, a second parallel pass counts the rows between them, because blank lines and repeated headers take no id.
Files below 1/8192 of the input are not divided, and need no survey.
A position is `(file, offset, line count, generated row count)`, and is itself the key of a checkpoint. A successor or a rescan therefore needs no other state.

An unbalanced quote shifts all later boundaries, and later spans then report errors that are artifacts. So a scan does not fail the job. It commits its
first bad record with its checkpoint, and the error is reported once all earlier spans are clean. The same record carries the
[evidence for ambiguous values](import-ambiguity.md) and the greatest AUTO_INCREMENT value.

A compressed or transcoded file has no random access. Its reader decodes from the start and skips to its offset, so it needs no survey, but `n` parts cost
`n / 2` decodings. It gets at most 8 parts, and only while there are few files. Its sample comes from its first rows, so one large sorted
compressed file gets poor partitions, which the ingest then splits. Staging the decoded text on the stores would divide it freely, but needs twice its size.

## Files that only the client has

| Option | Result |
|---|---|
| Keep the client's sorter for them | Not built: two mechanisms |
| The client serves ranges to the workers | Not built. Workers often cannot connect to a client, and a pipe would need a temporary file. |
| The client uploads blocks to the stores, as run files of the job | Chosen. It needs no new RPC, the job survives the client, and the existing sweep deletes the blocks. |

The blocks have two copies and checksums, but are not repaired: the client still has the file. Before an upgrade is finalized the command refuses,
because a worker of the previous release would plan the job as an index build.

## Safety

No step of the argument uses a clock or a bound on pauses.

- **Repeated work is identical.** After a rescan, some partitions come from the lost run and others from its replacement, so the table and its indexes agree only
  if both runs are equal. The owner fixes each file's size and version once, and every read checks them. Ids follow from the position.
  Defaults are evaluated once at the submission: the old code evaluated `CURRENT_TIMESTAMP` per file, which here would have corrupted an index on it.
  The version of a local file includes [its status change time](bugs/import-mixes-file-versions.md).
- **No bad row is published.** A span's findings commit in the same transaction as its checkpoint, and the runs tile the input. The owner checks all findings before the seal.
- **No duplicate is published.** For the pipeline, the key of a unique index entry is its unique prefix, so no partition or checkpoint separates two duplicates.
  Nothing else writes the keyspaces, so they need no validation phase.
- **The publication is atomic.** It is the existing replacement of an offline, empty table, whose last transaction now also finishes the job, conditional on the election
  and the job's revision. A cancellation changes that revision, so exactly one of the two commits, also after a lost reply or a paused owner. An owner that dies leaves the table offline
  until its lease ends. Its successor repeats the step, since the version that undoes the attempt has the same definition.
- **An accepted loss** first cancels every import, as it revokes every bulk load ([why](bugs/import-outlives-accepted-loss.md)).
- **A rollback deletes only the job's own keyspaces.** A job in rollback has not published, except in an old copy of etcd. There the recovery gives the table the published keyspaces before workers
  resume, so the rollback skips keyspaces that the table uses, conditional on the table's version. It writes no tombstone.

The simulation's scenario `imports` fails without the check of the findings, the check for rows, or the job's conditions on the publication, and passed 1,000 seeds with them.
It cannot restore an old etcd, so `TestAcceptedOldMetaKeepsImportThatHasPublishedSince` covers the last rule on processes.

## Speed

Measured with `go run ./test/imports -binary BINARY` on an otherwise idle 32-core AMD EPYC virtual machine with one disk, alternating. The default is
20 million unsorted rows of five columns with two indexes, on 3 stores and 2 workers.

| Commit | Seconds |
|---|---|
| 3983302 | 6.53, 5.73, 5.19 |
| ee0662f2, the first job | 2.97, 3.04, 3.20 |

Of those 3.0 s, the command and the publication took 0.2, the survey and the plan 0.17, the scan 1.45 and the ingest 1.1. The scan was bound by the CPU of its 24 slots, which the workers'
default memory allows. The ingest spent over half of its time waiting for the three replicas' writes.

A second comparison on such a machine followed c95b72fb and changes of the pipeline:

| Variant | 3983302, s | 8b959cf2, s |
|---|---|---|
| Unsorted | 7.19, 5.87, 5.55 | 3.23, 2.95, 3.12 |
| `-sorted` | 5.85, 5.61, 5.74 | 3.01, 2.83, 2.95 |
| `-rows 10` | 0.26, 0.26, 0.25 | 0.33, 0.29, 0.31 |
| 1 worker | | 4.41, 4.04, 4.21 |
| 4 workers | | 2.85, 2.59, 2.73 |
| S3, from `rclone serve s3` on that host | | 5.82, 5.42, 5.64 |

The target of 3x is missed at 1.9x. **The cheaper conversion of c95b72fb did not shorten the import.** The one disk, which takes two copies of the runs and three replicas,
is the likely limit, but that is unconfirmed; `RANGEFILL_RUN_COPIES=1` would show it. The extra 2.5 s of S3 are not profiled. One suspect is the survey, whose growing requests reach far beyond its subtask.

Other sources and worker counts were measured at 8b959cf2 with `-rows 5000000`, alternating, on 10 cores of a Xeon whose disk other programs were using.

| Variant | Seconds |
|---|---|
| A file in place | 2.04, 1.60, 2.07 |
| S3, from `rclone serve s3` on the same cores | 2.31, 2.40, 2.34 |
| A pipe, which is uploaded | 2.54, 3.27, 2.58 |
| One gzip file | 4.24, 1.98, 2.50 |
| 1 worker with `RANGEFILL_SLOTS=2` | 6.79, 5.00, 4.08 |
| 2 such workers | 3.78, 4.00, 2.29 |
| 4 such workers | 2.68, 2.37, 1.46 |

The steps below were measured with `BenchmarkEncodeRows` on a busy shared Xeon, once each, in ns per row. Only their ratios mean anything.

| Conversion | Integers and a time | With a DECIMAL | With a quoted text |
|---|---|---|---|
| The old code, with a splitter for chunks without quotes | 2,120 | 4,540 | 2,460 |
| A fast path for the spellings that databases export | 740 to 920 | 940 to 1,010 | 1,190 to 1,380 |
| Entries by batch, no line in entries that are not unique, and no copy of the text (c95b72fb) | 730 | 760 | 690 |

**Wrong guesses.** The sort was expected to dominate, but half of the first profile was the conversion: checks for NULL, spaces and ambiguous numbers on values that had none.
The first fault test passed under churn that never touched the import, because no table refers to its keyspaces. It reported no stale epoch, and the churn now finds them through the job.

**Large rows.** 30 rows of 15 MB took 1,817 MiB in a worker with a budget of 384 MiB when all slots could hold one, and 388 MiB with the limit on such subtasks
(`test/knownbugs/import_of_large_rows_exceeds_memory.py`). Both took about 15 s.

## Conversion by column

Workers still spent half of their CPU time in the conversion, and a seventh in splitting sorted rows into columns.

| Change | Gain by itself |
|---|---|
| Keys, records and segment columns are built one column at a time. Fields of 8 bytes that cannot be NULL lose their length, which brings this table's record within the 64 bytes of the vector loops (f1749805). | Workers on the busy Xeon: 42 to 26 CPU seconds, one run each. `BenchmarkEncodeRows`, best of 8: 632, 651 to 363, 314 ns. |
| One vector pass finds delimiters, quotes and line breaks, and digits are parsed a word at a time (7e621d9f) | With a quoted text, that benchmark fell from 0.8 to 0.44 of the original time. No measurable gain without quotes. |
| [Upload connections](upload-connections.md) | 2.38, 2.18, 2.33 s without them, against the first row below |
| Keyspaces are sealed together, and the sample binds no SQL expression | About 0.03 s (projected) |
| **Removed:** the first merges write files of seven sizes, so that the disks start earlier (c7f641e0) | 2.32, 2.22, 2.33 s without it. **Wrong guess:** it was expected to save 0.1 s. |

On the idle 32-core EPYC, with the same command, alternating:

| Variant | 3983302, s | 3f65ca11, s |
|---|---|---|
| Default | 7.26, 5.55, 5.70 | 2.33, 2.07, 2.32 |
| 1 worker; 4 workers | | 3.08; 2.28 |
| S3 | | 4.13 |

An earlier comparison, with only the first two changes, gave 6.47, 5.65, 5.46 against 2.27, 2.43, 2.43 s. There, twice the slots took 2.38, 2.38, 2.43 s with twice the memory
and 2.33, 2.53, 2.68 s without, one run copy 2.22, 2.28, 2.33 s, and S3 4.09, 3.99, 3.79 s.

**The target of 3x is missed at 2.5x.** The command, the survey and the plan take 0.3 s, and the publication 0.1. The scan takes 0.85 s and is bound by the CPU, with a flat profile.
The ingest takes 0.95 s, of which the disk needs 0.8 for three replicas of about 23 nearly random bytes per row (projected). 1.9 s would need a scan of half the CPU time, or a second disk.

| Not built | Why |
|---|---|
| Compute the entries in the merge of the rows, which waits for the disk | It would save about 0.25 s (projected), but a lost run of entries would have another source. |
| Fault in new buffers with `MADV_POPULATE_WRITE` | 0.50 instead of 0.68 ns per byte, or 1% of the CPU time |

**S3.** Most of the extra time is the test server's. rclone hashes an object at its first request, which takes 1.7 s and is outside the figures of this section. It also evicts what it has served from the page cache, so
the survey and the scan each read the file from the disk: they took 1.15 and 1.6 s. That the survey reads all input a second time is a cost of this design. Its requests now end with its subtask.

Two earlier imports had taken 5 s longer. That recurred neither in the 24 imports above nor in 75 small ones on an overloaded host, and its cause is unknown.

## The rate against workers

More workers had gained nothing because two already use all cores of one host. On 10 cores of a busy Xeon, each worker got one core (`taskset`, `GOMAXPROCS=2`), and all other nodes shared four.
Measured with `go run ./test/imports -rows 8000000 -cluster-flags '--workers N'`, in two rounds:

| Workers | 1 | 2 | 3 | 6 |
|---|---|---|---|---|
| Seconds | 9.43, 11.32 | 5.96, 5.39 | 3.36, 4.73 | 2.31, 2.58 |
| Million rows per second | 0.77 | 1.41 | 1.98 | 3.27 |

## A bound for entries from the merge

That design was still not built, but its parts exist: it must at least import the rows alone, and then ingest two indexes. Measured alternately on 22 shared cores of that Xeon, with 20 million rows:

| Variant | Seconds |
|---|---|
| 3983302 | 9.45, 7.14, 8.02 |
| The import | 3.86, 2.85, 3.01 |
| Without indexes, plus only the ingest phase of a later build of both | 2.08 + 0.75, 1.87 + 0.69, 4.12 + 1.60 |

Even if computing and sorting the entries cost nothing, the best run would gain a tenth, and be 2.8 times as fast as the best of 3983302.
[Narrowed batches](fewer-passes.md) gained nothing measurable here: 3.31, 3.11, 2.98 s, against 3.32, 2.76, 3.20 without. The survey still reads the input a second time.
