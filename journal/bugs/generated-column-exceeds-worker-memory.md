# A large generated column exceeded a worker's memory

- **Found by** an independent model tester (`generated_column_exceeds_worker_memory`).
- **Cause.** A batch had 64 rows, on the assumption that a computed value is no longer than a key. Scans and samples check their memory only between batches.
- **Fix.** `ChooseBatchRowCount` also fits the longest values that the types of the computed columns admit in 4 MiB. Adapting to the previous batch would fail for short values followed by long ones.
- **Cost.** A job that evaluates an expression converts one row at a time if the table has a `MEDIUMTEXT`, longer or `JSON` column that is generated or has a default. That was not measured.
- **Test.** The script: 208 MiB instead of 1,731, with `--memory-bytes 128MiB`.
