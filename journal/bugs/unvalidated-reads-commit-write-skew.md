# Reads that no special case selected were not validated

- **Found by** independent model testers: `default_isolation_commits_write_skew`, `indexed_check_then_insert_stores_duplicate`, `filtered_empty_locking_read_excludes_no_insert`, `unmatched_update_then_insert_stores_duplicate` and `empty_skip_locked_then_insert_stores_duplicate`.
- **Symptom.** Under `REPEATABLE READ` and without a fault, two withdrawals that each checked the total both committed, and check-then-insert stored a duplicate, in two cases only because of an index.
- **Cause.** The commit validated only selected spans. It omitted the rows of subqueries and joins, the rows behind an index, a locking read whose filter rejected all rows, the target of a join, a target beside a locked subquery row, and `SKIP LOCKED`.
- **Fix.** Every unlocked read is validated, and the commit takes a position in a [serial order](../serial-order.md). An upsert also records the absent keys that precede its duplicate.
- **Test.** The five scripts, `TestSerialOrder`, `TestGateway/serial_order`, the scenario `serial_order`, and `validated_reads_starve_no_writer`.
- **Cost.** [Slower writes by a condition, some more errors 1213, and a new stored marker](../serial-order.md#cost).
