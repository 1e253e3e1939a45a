# An import of large rows exceeded its memory

**Found by** the independent model tester of clients: 30 rows of 15 MB took 1,640 MiB under `--memory-bytes 64MiB` (`import_of_large_rows_exceeds_memory`).

**Cause.** A row passes through about ten buffers in each phase. Every goroutine had its own, and kept them at their largest size.

**Fix.** A large chunk takes 16 times its size from a semaphore of `--memory-bytes`, and its buffers are freed afterwards. The number of
partitions that are written at once follows from the largest row. A large row also has a block to itself, which only its own partition reads;
before, every partition decoded one block of every run.

**Incomplete attempt.** Limiting both phases left 784 MiB, since a `sync.Pool` kept one partition reader per core. Large readers are now emptied.

**Cost.** The script takes 335 MiB, and as much for 60 rows of random digits. It ran for 10 to 17 s on a busy host, on one core. One row still needs its buffers, whatever the limit.

**Test.** `TestLargeRowsAreConvertedAndWrittenOneAtATime`.
