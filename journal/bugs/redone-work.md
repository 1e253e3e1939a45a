# Crashes that redid more than one checkpoint

Found by the independent testers of checkpoints and of admitted limits.

## A worker's crash

Covers `successor_repeats_whole_partition` and `repeated_crashes_prevent_ingest`.

**Symptom.** With `--checkpoint-rows 2000`, a successor fetched 120 checkpoints' worth of runs again. With a crash every 10 s on a slow link,
no checkpoint ever committed.

**Cause.** A merge fetches a whole partition before its first checkpoint, and partitions were sized by the default limit of 4 million rows.

| Option | Verdict |
|---|---|
| Store each reader's offset in the checkpoint | Not built. An offset addresses a block, so 500 runs would still repeat up to 128,000 entries. |
| **Size partitions by the plan's limit** | The script's successor fetches 771 rows again instead of 240,000. |
| **Fetch at most one checkpoint ahead** | For partitions that the sample has underestimated. |

**Cost.** None at the default limit. A small limit makes both runs and partitions numerous, and each pair of them costs about 110 bytes.
A run therefore keeps two rows per partition, which lets a partition exceed a limit of L rows in a table of over 0.4 L² rows. A successor
then also reads a few KiB per run to find its position. A merge of k sorted streams cannot resume without reading from each.

**Test.** `TestEachSubtaskRedoesAtMostOneCheckpointPerCrash` counts the rows and entries that each subtask reads and writes. The earlier tests
bounded only the sum, and did not count fetched entries.

## A store's death

Covers `store_death_rescans_short_build`, `long_build_keeps_one_run_copy` and `store_deaths_restart_combined_scan`.

**Symptom.** One death repeated 30% of a short build's scan. Two deaths, or two drains, repeated 96% of a build with combined runs, however far apart they were.

**Cause.** A build that was predicted to be short kept one unsynced copy of each run. No lost copy was ever restored. Each part of a combined run
went to other stores, and one lost part discards the run.

**Fix.**

- Every build keeps two synced copies, unless the workers have `--run-copies 1`.
- The owner restores the copies on a store that is draining, removed, or dead for 10 s (`owner/run_repair.go`), also while the job is paused.
  One store copies from another and verifies the file's checksum, so the owner stays off the data path.
- A worker discards a run only if its record still has the list of copies that the worker tried.
- The parts of a combined run go to the same stores, so two simultaneous deaths lose no larger share of the table than without a combine.

**Cost.** 3% of a short build's time, as measured in [run-copies](../run-copies.md), and twice its temporary space.

**Tests.** `TestStoreDeathRepeatsNoScan`, `TestRunCopiesAreRestoredBetweenStoreLosses` and `TestRunIsCopiedOnlyFromAnIntactSource`.
`TestLostRunsAreRecomputed` relied on the missing repair, and now stops the workers during its two losses.
