# Import loaded all rows of one key before it reported the duplicate

- **Found by** the independent model tester of clients (`import_loads_all_duplicates_into_memory`).
- **Symptom.** A column of zeros as the primary key took 1 GiB under `--memory-bytes 64MiB`, and a larger file panicked.
- **Cause.** No partition boundary separates duplicates, and keys were compared only after a partition was loaded.
- **Fix.** `writeRun` compares adjacent keys too, so a partition holds at most one record of a key per run.
- **Test.** `TestDuplicatesOfOneRunAreRejectedWhileSorting`.
- **Cost.** One more comparison per key.
