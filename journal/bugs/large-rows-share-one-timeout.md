# A transaction of large rows had one timeout, and sent 512 MB at once

- **Found by** running the documented limits at their values.
- **Symptom.** 60 rows of 16 MB, which is below the limit of 1 GiB, got error 1205 after 61 s on a busy host whose stores had `GOMEMLIMIT=384MiB`. So did 1,050 rows of 1 MB. With 30 rows of 16 MB, the leader's store peaked at 1.7 GiB.
- **Cause.** A page of prewrites had 16,384 keys, whatever their size. One timeout of 60 s covers a page, and its 32 concurrent requests each had a whole row.
- **Fix.** A page also has at most 64 MiB. A larger transaction commits in two phases, as one of more than 16,384 keys does.
- **Safety.** No rule changes. A page of that protocol could already end at any key, and each page has a new lock expiry.
- **Result.** The 60 rows committed under the same settings, in 241 s at a load average of 70. The peak was 1.1 GiB for 30 rows, and 1.6 GiB for 60 (one run each).
- **Wrong guess.** The page was expected to bound the stores' memory. It does not: without `GOMEMLIMIT`, the leader peaked at 3.2 GiB for the 60 rows. A profile had 1.4 GB in use, with 0.55 GB in Pebble and three copies of about ten requests. That stays open as `large_rows_exceed_store_memory`.
- **Cost.** A transaction of over 64 MiB has one more log entry, and waits for the slowest request of each page.
- **Test.** `TestTransactionsOnACluster/prewrites_of_large_rows_are_paged`.
