# Workers that exceeded `--memory-bytes`

Found by the independent testers of builds and of limits.

## The owner's sample

`owner_sample_exceeds_memory_budget`: a prefix index on values of 560 KB took the owner to 1.2 GiB with a budget of 128 MiB.

**Cause.** The sample was limited by the size of the entries, but the owner kept all responses, with whole columns, from up to 1,024 concurrent requests.

**Fix.** Each response is encoded and released as it arrives. At most 16 requests run at once, and they share a byte limit of an eighth
of the slots' memory, which the stores enforce. The sampled keys and the trial runs of an estimate also stop at a byte limit.
`TestSampleOfLargeValuesFitsInTheMemoryBudget` shows it.

**Cost.** A sample of 8,192 ranges takes about 40 rounds of requests instead of one. That was not measured.

## Expressions

`index_expression_exhausts_workers`: 200 operands of 60 MB in one row exhausted each worker in turn, and the job never ended.

**Cause.** Expressions rely on the gateway's memory watchdog, and a worker has none.

**Fix.** In a build, the intermediate values of one row may take 8 MiB plus eight times the columns that the expression reads. Beyond that, the build
rolls back with error 1071. The limit counts the values held at once, since a sum would refuse a long chain of `REPLACE` on a large text.
Writes have no such limit, so that every stored row can still be deleted. `TestLargeIntermediateValuesRollABuildBack` shows it.

An expression can also turn each small row of a chunk into an entry of 30 KB. Such entries are now computed 64 at a time. If a chunk overflows the slot,
the checkpoint is read again in smaller requests (`TestRunOfUnexpectedlyLongEntriesFitsInItsSlot`).
