# A version records the origin of its row

[One rule](lost-updates.md) has replaced this design.

## Problem

Under `REPEATABLE READ`, a write fails if its row has changed since a plain read of it. The transaction knows both by their keys, and another client can change a key in between.
Four patches inferred such a move from the conditions and spans of the transaction's statements ([1](bugs/moved-row-loses-update.md), [2](bugs/moved-row-found-before-plain-read.md),
[3](bugs/join-write-starves-after-plain-read.md), [4](bugs/referenced-moved-row-loses-update.md)). Each lost updates or starved writers, for one reason:
two rows that swap their keys leave the same versions as two rows that are updated.

## Options

| Option | Outcome |
|---|---|
| Evaluate each statement on the snapshot too | Not built. It repeats side effects, and misses a key that the client has learned from another table or connection. |
| A hidden identity column | Not built. Every reader of the row format, segment, backup and rewrite would carry it forever. |
| Lock a derived key at each move | Not built. It tells that a row has arrived, not which one, and costs `REPLACE` its one-key commit. |
| **The version that puts another row at a key names that row's former key** | Chosen. It is part of the MVCC record, not of the row, and ends with the version. |

## Row identity

A written row at time t *continues* a row of the snapshot at time s in exactly these cases.

| Case | Evidence |
|---|---|
| It has the same primary key. | The ordinary write conflict. |
| `UPDATE`, an upsert or a cascade has moved it. A `REPLACE` under an existing primary key is an update in place, unless the statement passes a unique value of that key's row to a key that was absent, or to one that this exception covers. A row that the statement overwrites again counts too. | The trace below. |
| It has that row's value of a unique index, including prefixes and expressions. NULL is no value. | The index's own encoding, at s and at t, in each version of the table that the transaction has used since its first plain read. |
| It was inserted since s, and that row was deleted or moved since s, by one commit or several. | The replacements of both keys. Nothing records which row a client has inserted again, so every such pair counts. |

No other value is compared.

## Rule

A commit that leaves another row at a key than it found there marks that version as a *replacement*. If the row had another key before the transaction, the version has that *former key*, also where the new key was absent.
The statements of a transaction, cascades and the members of a commit group compose in the write buffer. A tombstone counts as a replacement without a former key.

Before its commit, a transaction *traces* each row that it has written and that has a commit since its snapshot s. It asks for the key's newest replacement in (s, t], where t is its own timestamp.
With a former key and a commit timestamp c, it repeats that for the former key and (s, c − 1]. The trace ends in one of two ways.

1. **The row existed at s, under key r.** If r is another key, the commit fails exactly if a plain read has shown r after the last locking read that returned the written row. No value and no condition matters.
2. **The row was inserted since s.** The commit fails if such a plain read has shown any row whose key has a replacement in (s, t].

In both cases it also fails if the row has gained a unique value that a read row had at s. A row that is only updated in place and keeps its unique values therefore never conflicts with a read of another one.

A trace follows at most 64 moves, and up to 32 requests run at once. A row with more counts as inserted, and is compared with later plain reads too. That only adds conflicts: if it had a read key at s, that key has a replacement.

## Safety argument

- **The trace is exact** (`former_key`). By induction over the commits: the row at key k after commit c is the one that was there before, unless that version is a replacement, and then it is the one that was at the former key before c.
  The mover deletes or replaces the former key in the same commit, and conflicts with every other version of it since its read. So the row that it moved is that key's version at c − 1.
- **The trace sees every version.** Each request is a confirmed read, which resolves locks, and the mark is in the lock, so it commits with the value, whoever resolves it. The written row has no commit after t, or the prewrite fails.
  No clock is involved. A repeated request reads the same versions.
- **Garbage collection and compaction** drop only versions at or below the safe point. A store rejects a trace whose s is below it, which is error 1213. A patch that a replica turns into a whole row keeps its mark.
- **Segments, backups and restores** hold rows without history, and need none: a restore has new keyspaces. After a rewrite, the whole table counts as read.
- **Reads and writes in any order** (`moved_row_later_read`, `moved_row_repeated_write`). Each read, reread and write has the number of its statement. A locking read exempts a write only from the plain reads before it.
  An inserted row is compared with the reads up to its last write, and again after a further one.
- **Rows that the client has moved itself** (`replacement_mark`). `DELETE` and `INSERT` in one transaction leave no tombstone, so they need the mark.
  So does a key that one statement vacates and fills again. Each key that a row has left thus has a replacement, on which case 2 and the limit of 64 moves rely.
- **Unique values** (`moved_unique_value`). A value has one row at s and one at t, which are confirmed reads, so no history is needed. A collision of two hashes only adds a conflict.
- **Before a finalization** no version has a mark and no trace runs, because a store of 23a1ea9f would misread both. A row then counts as inserted or removed if its key is absent at s or t.
  23a1ea9f had no check at all. The same holds for the commits of a gateway that has yet to learn of the finalization.

## Limits

- Case 2 gives a needless 1213 if one client deletes a row that the transaction has read, and another inserts one that it writes, also under their former keys. The written row has then changed since the snapshot, so snapshot isolation would fail too.
- `UPDATE` or `REPLACE` statements that keep two primary keys and exchange values without a unique index move no row. A client that regards such a value as the identity can overwrite the other's change, as in MySQL and 23a1ea9f.
  The same holds if they pass a unique value between two existing keys, and [it changes again before t](bugs/shifting-replace-loses-update.md#open).
  No rule can tell that from [two rows whose values meet by chance](bugs/replace-starves-unrelated-write.md).

## Cost

A version of a moved row grows by its former key, and that of a row which one commit deletes and inserts by 4 bytes, until it is collected. A commit makes one more read if it writes other rows of a table than it has read, as before.
If those have changed, it makes three more, and one for each move. It no longer copies conditions or spans.
