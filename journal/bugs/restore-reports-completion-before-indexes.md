# A restore reported 100% while its index job was paused

- **Found by.** An independent model tester, in a browser on 23a1ea9f.
- **Symptom.** "Running, 100%, 40K rows/s", on the page and in `job show`.
- **Cause.** The forecast covered only the load, and kept its last rate.
- **Fix.** The load is the first half of the progress, and the index jobs are the second. They give the rate, and the wait reason names one, a paused one first.
- **Cost.** The job's record does not say whether any table has indexes, so a restore without them jumps from 50% to its end. The estimated time during the load still excludes the indexes.
- **Test.** `TestDashboardMatchesClusterState/paused_index_job`, which fails on 46bd6704.
