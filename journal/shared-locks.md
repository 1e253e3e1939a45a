# Shared locks

## Problem

`FOR SHARE` and foreign keys need four properties, also after a failover has lost every [row lock](lock-table.md):

1. A writer or exclusive locker of a row conflicts with every concurrent sharer.
2. Sharers never fail each other.
3. Sharers do not wait for each other, since all children of a lookup table's row share it.
4. A share is no change of the row: it does not fail a transaction that has read the row from its snapshot and updates it later.

## Options

| Design | Outcome |
|---|---|
| A lock record, as for `FOR UPDATE` (3983302, and again 247d449e) | It has only property 1. In contended histories, 39 to 50% of the transactions got 1213 (measured). |
| Lock records in turn, each after a comparison of the row's value (f65587f8) | It has only property 2. A record does not tell whether its lock was exclusive, so a recorded history showed write skew after a lost lock. |
| A second kind of lock that coexists with others | Not built. A lock [is its key's newest version](lock-layout.md), so it needs a second layout, with its own resolves, expiry and sweep, and two commands for each share. |
| Only the leader's timestamp cache remembers shares | Not built. It needs no log entry, but after each change of leader, split or merge, every open writer of the range would get 1213. |
| **A replicated timestamp for each shared row** | Chosen. One command, and nothing to resolve. It costs a Raft round between the commit timestamp and the commit. |

## Rule

A sharer has read the row at r. After it has taken a commit timestamp c, and before any request that can commit at c, it sends a *share*. That command fails if the row has a version or lock record from r on, and waits for a lock as a
prewrite does. Otherwise it advances the row's *share marker* to c. A prewrite fails if the marker is at or above x, the timestamp at which its transaction first wrote or exclusively locked the row.

## Safety argument

The share and the writer's prewrite are commands of one range, so one of them applies first. No clock is involved.

- **The prewrite is first.** Its lock blocks the share until it is resolved. If it commits from r on, the share fails (`shared_row_check`). Otherwise the sharer has read its result.
- **The share is first.** The prewrite fails unless x > c (`share_marker`). The writer's reads from x on then see the sharer's commit, as [any read does](../docs/transactions.md#why-a-read-misses-no-commit): they meet its locks, or make
  a leader refuse c. A refused sharer takes a new commit timestamp, and shares again (`repeated_share`).
- **x is the writer's first statement on the row,** not its last (`exclusive_timestamp`). A request without x gets its conflict timestamp, which is never later. That covers a gateway which has yet to learn that an upgrade is finalized.
  A speculative write reads no other key, and needs only to commit above the marker.
- **Earlier statements.** A transaction may find no children, and delete the parent in a later statement. Its [common timestamp](latest-reads.md) is either the last one, at which it finds the child, or the first.
  In that case x becomes the first timestamp (`common_exclusive_timestamp`). My first version lacked this, and the script `lost_locks/latest_reads` failed.
  The second did not send the lowered x. 300 random seeds missed that, so the scenario now stages the overlap, and found it at its first seed.
- **A sharer stages no lock.** A [forced commit](indexed-writes.md) would take effect after a writer has missed its entries. The first version [lacked this](independent-reading.md).
- **A marker of a transaction that aborts,** or of a delayed or repeated request, only adds conflicts. A lost reply is retried, and a failed share fails the commit as an expired schema lease does.
- **Splits, merges and snapshots** carry markers as they do rollback markers. Each replica deletes those below the safe point, where no prewrite is accepted, so all decide alike. It reads the marker again in the batch that deletes it.

**Foreign keys need nothing more.** A child's insert shares its parent, and the parent's deletion scans the children from x on.

**Liveness.** The answer to an exclusive row lock includes the marker, so a writer that has waited for a sharer takes a timestamp above it (`share_report`). The lock table rejects a share while another owner holds or awaits
the exclusive lock. Until an upgrade is finalized, a shared row gets a lock record.

The scenarios `foreign_keys`, `lost_row_locks` and `lock_waits` fail without each of the six named safeguards.

## Cost

A range keeps an upper bound of its markers, so a write seeks one only if a row of that range was shared after x. A table without shared rows pays one comparison.

sysbench ran `INSERT INTO c SELECT N, id FROM p WHERE id = 1 FOR SHARE` for 2 s, in three alternating runs on 10 cores of a shared Xeon virtual machine, with 3 stores and their data in memory. Measured statements per second:

| Connections | 3983302 | 1721670f |
|---|---|---|
| 1 | 342; 342; 395 | 357; 356; 377 |
| 64 | 441; 349; 423 | 7,348; 8,007; 7,650 |
| 64, without `FOR SHARE` | 3,722; 4,738; 3,663 | 10,598; 9,986; 10,073 |
