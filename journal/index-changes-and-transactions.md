# Index changes that fail no transaction (G8)

## Problem

In 3983302, `CREATE INDEX` and `DROP INDEX` failed explicit transactions with 1213 although nothing conflicted. The code showed the first three causes. The tests below found the others.

| The transaction | Failed because |
|---|---|
| Read another table, and then wrote this one | The table's version was newer than its snapshot. |
| Stayed open for a lease TTL, even if it had only read the table | A superseded lease was never renewed. |
| Read an index that was then dropped | The keyspace was deleted. |
| Wrote during the last state of a drop or a rollback | It sent tombstones to a keyspace that the next version had deleted. |
| Prepared a statement with a hint, or joined `information_schema` with the table | The plan used the newest version instead of the transaction's. The former gave 1176. |

## Options

None of the rejected ones was built.

| Option | Verdict |
|---|---|
| Wait for every transaction that has used the table, as MySQL's metadata locks do | Simplest, but a dump or one idle reader would stop every build. |
| Wait for nobody, and derive the entries of newer indexes at the commit | No lease rule changes. But the gateway must keep every old row, and `COMMIT` would report a duplicate or an oversized key that no statement can handle. |
| **Wait for older writers only** | Chosen. A build waits twice for the table's open writers, and a unique build three times. |
| Keep a dropped index until the safe point passes its drop | Any old snapshot of any table would hold its space. A list of the keyspaces that outdated leases can read frees it at once in the usual case. |

## Rules

1. **A write pins.** A transaction's first write or locking read of a table *pins* a lease, after moving to the current version if its indexes are outdated. It keeps that version and commits only below the lease's expiry.
   Every read under `SERIALIZABLE` pins, because the commit repeats it.
2. **A pinned lease is retained.** The publication of an index change marks the previous version as retainable. A gateway then refuses new pins on it, extends it while old ones exist, and deletes it when the last ends.
   Its key names their connections. Any other schema change deletes the mark before it waits, so `DROP TABLE`, `LOCK TABLES` and the recovery commands still wait one TTL at most. So does the drop of an index without a quorum.
3. **A plain read needs a lease that covers its timestamp once.** At the same snapshot it keeps its version without a lease. At a new one it checks again, and moves if necessary.
4. **A read uses an index only at or after its `public_timestamp`.** For a write or a locking read, that must hold for the transaction's first timestamp, because [its commit may repeat the read there](latest-reads.md).
   If the table has also lost an index, the statement's own timestamp suffices, and the commit repeats the read only at later ones.
5. **A search for a duplicate reads no earlier than the index is complete**: at `public_timestamp`, or during the validation at the version's activation. If the writer's older view lacks the row that it finds, that is a conflict.
6. **A drop enforces uniqueness for one more version, and then stops writing.** A rollback also has a version without writes. The keyspace stays while a reader of rule 3 lists it.

## Safety

G1 needs one property of leases: *once `WaitForOlderLeases(v)` has returned, no commit under a version below v gets a timestamp that is issued later.*
Cluster version 7 has [another rule](bugs/late-renewal-fails-transaction.md#a-superseded-lease). Before version 6, a lease was renewed only on the condition that its version was current. An extension has no condition. Two orders replace it:

- The gateway writes the new expiry, **then** takes a timestamp, and adopts the expiry only if that timestamp is below the previous one.
- The waiter takes a timestamp t, **then** lists the leases, and returns only if every expiry is at most t.

The expiry that a gateway relies on is in etcd, or a greater one is, until the gateway gives the lease up or a waiter finds it expired. Suppose that a waiter returns. An extension that etcd applied before its list is in the list, and so ends by t.
The first one applied after the list is confirmed with a timestamp above t, which is above the previous expiry, so it is not adopted, and neither is a later one. Only the order of oracle timestamps and of etcd matters.

| Hazard | Outcome |
|---|---|
| The gateway pauses or dies | Its last expiry passes within one TTL. Its transactions fail with 1213. |
| The waiter pauses between its two requests | An older t only makes it wait again. |
| An extension is delayed, repeated or unanswered | It can leave a key that nobody has adopted, which delays a change by one TTL. |
| The oracle jumps | Leases expire early, for both sides alike. |
| The mark or a list of readers is lost | A transaction fails. A read of a deleted keyspace is an error. |
| An operator accepts a loss | A dropped index cannot be marked as unverified, so the marking deletes it, and `CheckIndexRead` requires its record. |
| A node of 3983302 waits | It lists first, and would miss an extension. No mark is written before the upgrade is finalized. |

**G1 again.** T0 is taken after the wait, so by rule 1 every later commit still maintains the index. New is that such a writer may have read before T0. It derives its tombstones from a row that its commit proves unchanged, and its entries carry the commit timestamp, so the argument in
`docs/architecture.md` is unaffected. A read at r uses an index only if `public_timestamp` ≤ r, which follows the seal, and a lease on a version with the public index covered r. Writes stop maintaining the index two versions later, which is after r.

**Uniqueness.** Every commit from `write_only` on locks the guard of its value. A writer under `validating` or `public` searches the complete index at some timestamp, and conflicts at the guard with every commit since its own read, which is no later. Writers under earlier versions end before the validation starts.

## Checks

Each safeguard has a scenario in `test/simulation` that fails without it.

| Removed | Violation |
|---|---|
| `retention_confirmation`, `lease_relisting` (the two orders) | G1: a missing entry |
| `current_read_indexes` (rule 3), `activation_timestamp` (rule 4) | G1: a missing entry |
| `duplicate_search_timestamp` (rule 5) | A unique index has a duplicate. |
| `current_write_indexes` (rule 1), `lease_retention` (rule 2), `abandoned_index`, `dropped_index_retention` (rule 6) | A transaction fails without a fault. |

The first scenario for the two orders needed 405 and 869 seeds, because most long writers lost a row conflict before they could commit. Without other writers it needed 10 and 20.

`TestIndexChangesFailNoTransaction` uses real processes. Its clients share no rows, so it accepts no failure at all, and compares every read with a model.
The full form has 30 clients on three gateways, at all isolation levels, with transactions of 1 ms to 60 s on two or three of 25 tables.
Measured with `go test -tags gms_pure_go ./test/chaos -run TestIndexChangesFailNoTransaction -args -full`, on 22 cores of a busy 32-core host:

| Binary | Result |
|---|---|
| 3983302, short form | Fails at a transaction of 50 ms, with 1213. |
| The first version, with a lease TTL of 3 s | Failed after 64 s, at a load average in the hundreds. A renewal timed out in etcd, and a lease expired. The test now uses the default of 10 s. |
| 4968019b | 45,680 transactions, 62 of them longer than the TTL, and no failure, beside 100 builds, 50 replacements and 100 drops in 178 s. All 100 verifications passed. |

Each of the four new simulation scenarios passed 1,000 seeds on the first version. `index_changes` and `index_changes_under_faults` passed 1,000 more on 4968019b.

## Mistakes in the first version

An independent model tester found the first three before it was merged.

| Symptom | Cause | Fix |
|---|---|---|
| A cancel during `delete_only` failed a writer. | That rollback deleted the keyspace in its first version. | It has the version without writes too. |
| An insert after a unique build got 1213. | The commit's check of its guard counted the ingested segment as a commit. | That read ignores segments; the safe point covers the compacted ones. |
| `FOR UPDATE` after a replacement locked the whole table. | It could use neither index. | The second sentence of rule 4 |
| The drop of an index with lost ranges failed an `INSERT` after 60 s. | The statement waited for those ranges, and its pin stopped the drop that would have freed it. | Such a drop ends the retention. |
| After a pause, a locking join missed a committed row. | Rule 4 took the statement's timestamp at the first table. The second table's expired lease was then compared only with the transaction's first timestamp, and its index was no longer maintained. | A pin also checks the newest timestamp. |

## Limits

- A hint that names an index from after the snapshot, or one that was dropped during the transaction, is ignored, so the statement may scan the table.
- A write whose entry is too large, or whose index expression fails, is rejected from `write_only` on. Like a duplicate, it violates the new index.
- `IGNORE`, `REPLACE` or an upsert of a true duplicate waits during the validation, or gets 1213 in a transaction: either outcome of the build needs another result.
- A reader that has given up its lease no longer delays a later `LOCK TABLES` or `DROP TABLE`.
