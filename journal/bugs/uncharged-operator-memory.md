# Slow readers and JSON columns exceeded a gateway's memory

**Found by** the independent model tester of clients: `slow_readers_hold_uncharged_memory`, `json_columns_exhaust_gateway`.

**Symptom.** With `--max-heap-bytes 256MiB`, 100 unread joins took 625 MiB, and 40 reads of one 1.6 MB document took up to 978 MiB. The watchdog then failed other sessions' statements.

**Cause.** A join's batch, the page of a scan, the output buffer, the state of `MIN`, `MAX` and the JSON aggregates, and a parsed JSON column were not charged to their statement.

**Fix.** Each is charged, a document before it is parsed. The estimate of a document includes the spare capacity of its objects.

**Test.** `TestOperatorsChargeTheirMemory`. **Cost.** A document of 16 KiB or more is scanned once more.

A worker's parsed documents have [their own entry](json-index-exceeds-worker-memory.md).
