# Lost writes in transactions and in the SQL write path

Release 22dcf4d passed 216 chaos seeds and still lost acknowledged writes, in most cases with no fault
at all. The seeds varied the faults widely and the statements hardly at all.

| Loss | Cause | Why the seeds missed it |
|---|---|---|
| Part of a committed transaction vanished | A speculative write kept the gateway's newest timestamp, a mere lower bound, in its start-timestamp field. If its commit timestamp was refused, it cached "rolled back" under that value, which names another transaction. Readers on that gateway then removed that transaction's locks without asking its primary key. | The failing write must have no secondary key, and the victim must be older than the failure yet hold its locks after it. Transactions lasted milliseconds, and a lease takes seconds to expire. |
| Stale entries, and the wrong row deleted | Old keys and entries were encoded from the engine's row, which `FLOOR` and `JSON_MERGE_PATCH` change in place. | Writes assigned parameters, sums and `CONCAT`. None called a function on a DECIMAL or JSON value. |
| `REPLACE` and upserts overwrote unrelated rows | A generated id collided with one that was stored explicitly through another gateway, and counted as the client's duplicate. | The only AUTO_INCREMENT table had plain inserts and no explicit id. |
| A wrong `LAST_INSERT_ID()` | A retry saw the session state of its failed attempt. | No statement read session state. |
| `FOR UPDATE` inside an autocommit write locked nothing | The shortcut for autocommit queries also applied to writes. | No write had a locking subquery. |

`TestBatchesUnderFaults` now runs transactions of 30,000 keys whose snapshot is several leases old, beside
slow autocommit inserts, `FLOOR` on an indexed column, upserts and explicit ids. It fails without the
safeguard `transaction_identity`. The locking subquery is in `TestGateway`, since it needs no fault.

## A transaction's identity

Skipping the cache in that one path would have left the borrowed value in the field that every request
reads. The lower bound and the identity are now two types, and only a request to the oracle yields an identity.
The members of a commit group share one, which is safe because only the last member commits.

## Old rows from stored bytes

| Option | Verdict |
|---|---|
| Fix each function | Necessary for its own result, but the next such function would corrupt indexes again. |
| Copy each argument that is passed by reference | It must reach every expression of every operator, also in subqueries and constraints. One omission is silent. |
| Keep the tuple of every row that is read | Memory grows with the rows scanned, not with those changed. |
| **Take only the row's identity from the engine** | Chosen. The reader keeps its last tuple, and a statement that sorts or joins reads the matched rows again in batches. A DECIMAL or binary primary key maps to its stored field through a weak pointer. |

That needed operators of our own for UPDATE and DELETE. They also removed three workarounds: binary
collations so that the engine would notice a change from 'a' to 'A', a rejection of rows with equal hashes,
and a bypass of the plan cache for generated ids.

## Upserts during a unique build

Before the index exists such a statement adds its row, and afterwards it changes the other row. In between it
failed with 1062. Obeying the unfinished index would let `REPLACE` delete a row for an index that then rolls
back. In `write_only` the statement therefore ignores the index, and validation, which starts after all such
leases have ended, finds the duplicate. In `validating` it waits for the outcome.
