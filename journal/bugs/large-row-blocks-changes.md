# A large row blocked changes of its table

An independent model tester found the first two regressions, and named the third as a lead.

| Symptom: error 1118 | Cause | Fix |
|---|---|---|
| A rewrite of a table with a row of over 16 MiB from a dump | The job and the concurrent writers applied the limit of a statement. A rewrite also stores the values of added columns, so it needed no dump. | Both have the restore's limit of 17 MiB. |
| A change of that row's primary key | The new key counted as an insertion. | A statement that replaces such a row has that limit. |
| `INSERT IGNORE` or an upsert whose unused row has over 17 MiB | [The early refusal](oversized-row-is-copied-before-refusal.md) preceded the search for a duplicate. | It starts at 64 MiB, the size of a packet. Large fields no longer share a buffer, so each is copied once. |

**Cost.** A refused row takes up to 47 MiB more before its error. A rewrite can take a row to 17 MiB, whose dump fails with 1118 if further columns are added.

**Tests.** `restored_large_row_blocks_changes` and `unused_large_row_is_refused`.
