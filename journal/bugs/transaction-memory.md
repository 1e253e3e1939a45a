# Transactions took memory that nothing counted

**Found by** the independent testers of transactions, storage and limits.

| Reproduction | Symptom and cause | Fix |
|---|---|---|
| `transaction_retains_scanned_pages` | A gateway grew by 1 MB per `UPDATE`. The buffered key was a slice of its scan's page. Rows that only a savepoint kept were not charged either. | The buffer copies row keys, and a statement copies the rows that it may write or lock. Each savepoint is charged for the writes that were replaced after it. |
| `index_entries_outside_memory_budget` | A statement built 1 GiB of index entries without a charge, and could not be cancelled meanwhile. | Each row charges its entries and checks the context. |
| `long_primary_key_inflates_store_memory`, `long_primary_key_multiplies_locks` | A transaction of under 1 MB took up to 2.8 GiB on three stores, because every lock repeats the primary key. | If the copies would exceed 1 MiB, the transaction locks a key of 128 bytes beside that row, and makes it the primary key. |

The first attempt at the last one counted the copies in the size of each request. Stores still grew by 591 to 714 MB, and still wrote
every copy to disk. Choosing the shortest row instead would not help if all row keys are long, and could move the outcome into a newer
table, which `accept-old-meta` does not keep.

**Cost.** `UPDATE` and `DELETE` copy each row that they scan. A statement whose entries exceed the gateway's budget fails with 1038.

**Tests.** `TestMemoryBounds` and `TestTransactionMemoryIsCharged`.
