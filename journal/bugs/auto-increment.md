# Generated ids were not consecutive, ran out, repeated or descended

**Found by** the independent testers of clients, transactions, SQL answers, fault histories and admitted limits, and by the design review.

| Reproduction | Cause | Fix |
|---|---|---|
| `generated_keys_not_consecutive`, `multi_row_insert_ids_not_consecutive`, `multi_row_insert_ids_are_not_consecutive`: GORM stored rows under the wrong parent | Each row took its own value. | A statement counts the rows that need a value and takes one interval. A skipped duplicate leaves its value to the next row. |
| `upserts_exhaust_auto_increment`, `auto_increment_blocks_exhaust_smallint` | Every reservation doubled the block, even one for an explicit value, and whatever the column's type. | Spare values are at most 1/8 of those that the gateway has used, and 1/65,536 of those that the type has left. Discarding a block for an explicit value shrinks the next. |
| A failed or ignored insert of the greatest id exhausted the column | The counter advanced before any check. | It advances after all checks, and only for a value that is stored and new. |
| `auto_increment_repeats_existing_value` | Without a unique key on the column, the value was looked up only in the snapshot. | It is also looked up at a new timestamp. |
| `auto_increment_reused_after_import`, `import_resets_auto_increment`, `create_table_publishes_before_counter` | The counter was written after the table was published, or never. | The publishing etcd transaction writes it. `import` also numbers rows from it. |
| `dump_lowers_auto_increment` | `SHOW CREATE TABLE` printed the position in its gateway's block. | It prints the counter, unless that block is the newest. |
| `forwarded_auto_increment_descends`, `forwarded_insert_descends_auto_increment` | The home gateway generated from its own block. | A statement that has generated a value is not forwarded. |
| `transaction_overwrites_reissued_row_ids` | Explicit transactions, `IGNORE` and `REPLACE` assumed that a new hidden row id is absent. | They check it, and a collision repeats the statement above the greatest id. |

Reading the importer showed one more: if a file lacked the `AUTO_INCREMENT` column of a table without a primary key, only the row id was generated.

## What the first fix got wrong

The independent tester of that fix found four more bugs and a lead. The first two were new.

| Reproduction | Cause | Fix |
|---|---|---|
| `upsert_reuses_stored_generated_id` | A duplicate left its value to the next row, although `id = VALUES(id)` had stored it. | An update that changes the column uses the value up. |
| `equal_explicit_ids_conflict` | Every new value of a column without a unique key locked a guard key, so two revisions of one id conflicted. | The lookup at a new timestamp replaced the guard. A later explicit value may equal a generated one, as in MySQL. |
| `failed_bulk_insert_exhausts_auto_increment` | A failed statement kept its whole interval. | It returns more than 16 values to the block and to the counter, unless another statement has taken later ones. The gap then remains. |
| Contended upserts left large gaps | Each internal retry took new values. | A retry reuses them. |
| `forwarded_insert_select_descends_auto_increment` | The statement met the hot row before it generated a value. | The home gateway refuses it. |

## What the second fix got wrong

The independent tester of locks found four more. The second fix had caused the first two.

| Reproduction | Cause | Fix | Case of `TestSequences` |
|---|---|---|---|
| `returned_ids_hide_explicit_id` | A failed statement lowered a counter that another gateway had cached, so that gateway's explicit values no longer raised it. | A gateway rewrites the counter that it caches, which costs a write to meta where a read sufficed. A failed statement undoes only its gateway's last write, and only at that revision. | `cached_counter` |
| `waiting_insert_keeps_earlier_id` | A retry reused its values after it had waited for a table lock. | It takes new ones. The first attempt leaves a gap. | `lock_wait` |
| `upsert_stores_existing_generated_id` | The value that `id = VALUES(id)` stored counted as explicit, and was not checked. So did that of a row that one upsert inserted and then updated. | Both count as generated. | `upsert_collision` |

`generated_id_equals_uncommitted_explicit_id` remained: the lookup sees only committed rows. The guard key prevented that, but made equal
explicit values conflict, which is the commoner case. It has [its own fix](generated-id-equals-uncommitted-id.md).

## Why gateways still cache values

Without blocks, ids would be dense and ascend across gateways, but all gateways would compete for one compare-and-swap. A temporary
program measured only the allocation: 20 allocators with 25 clients each, asking for 50,000 values/s for 5 s from a cold start, on three meta nodes.
Waiting statements shared a reservation in both designs. The 32-core host had a load average of 100, so only the ratio means much.

| Three alternating runs | Values/s | p50 |
|---|---|---|
| No spare values | 2,450; 3,610; 4,115 | 127, 92, 83 ms |
| Bounded blocks | 18,571; 31,256; 22,974 | Below 1 µs |

## Cost

- Blocks grow by an eighth instead of doubling, so a new gateway needs some tens of etcd writes to reach its full rate.
- Each insert into a `TINYINT` or `SMALLINT` column writes etcd.
- A multi-row insert is buffered from its first generated value on. `INSERT ... SELECT` with `IGNORE` or `ON DUPLICATE KEY UPDATE` is not:
  an interval for all its rows would be mostly wasted. Its values can interleave with those of other statements, as in MySQL.
- One more batched read precedes an autocommit insert of several explicit values, and a transaction's insert into a table without a primary key.

**Tests.** `TestGateway/id_allocation`, `TestSequences` and `TestImportKeepsAndAdvancesAutoIncrement`.
