# A generated id equalled an uncommitted explicit id

- **Found by** the independent model tester of locks (`generated_id_equals_uncommitted_id`).
- **Symptom.** With `PRIMARY KEY (id, code)`, one gateway inserted id 101 in an open transaction, another then generated 101, and both committed.
- **Cause.** 101 was a spare value of the second gateway's block. Its lookup sees only committed rows, and no unique key made the two conflict.
- **Fix.** Without a unique key on the column, a statement uses only values that were reserved after it asked for them. An explicit
  value raises the counter before its statement returns, so every later statement generates a greater one. That includes a block from before `DROP INDEX`.
- **Rejected.** A guard key [makes equal explicit values conflict](auto-increment.md). A guard that they share needs a new kind of lock in the stores.
- **Test.** `TestGateway/uncommitted_ids`. `TestSequences/upsert_collision` now lowers the counter to provoke its collision in such a table.
- **Cost.** Each such statement waits for an etcd write, which the statements of a gateway share. The
  [earlier measurement](auto-increment.md#why-gateways-still-cache-values) puts allocation without spare values at about a sixth of the rate. Other tables are unaffected.
