# One statement took twelve times a gateway's memory limit

- **Found by** running the documented limits at multiples of their values, under `--max-heap-bytes=512MiB`.
- **Symptom.** With 100 values of 60 MB in `GREATEST`, `VALUES` or `SET`, the gateway's peak was 5.4 to 6.0 GiB in three of four statements (measured, two shared cores). Any account could have had it killed.
- **Cause.** An account reserves only its largest value, and leaves the rest to the watchdog. That waits for a collection while the statement keeps allocating; why it then took seconds was not examined.
- **Fix.** After each 4 MiB of large values, the statement itself reads the live heap. If that is over the limit, it runs the collection, and so stops allocating, and fails with 1038 if the excess remains.
  With 40 to 80 values, twelve such statements peaked at 302 to 1,059 MiB.
- **Rejected.** Summing the values that calls and rows hold. Every list in the planner would need it: arguments, `IN`, sort keys, assignments, aggregates.
- **Cost.** While the heap is exceeded, a statement that computes with over 4 MiB of large values can fail although another is the cause.
- **Test.** `TestEvaluationStopsOnceTheHeapIsExceeded`. `TestDocumentedLimits/many_large_values` runs the statements, but passed once on 46bd6704, whose watchdog was in time.
