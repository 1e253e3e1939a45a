# The round trips of an explicit transaction

## Problem

Applications send `BEGIN`, a few statements and `COMMIT`, and each step waited for the network several times in series. These are the round trips, counted from the code. A Raft entry takes two.

| Step | d859ed1e | Now |
|---|---|---|
| The first timestamp | 1 | 1 |
| A write or `FOR UPDATE` of one row by its key | 2: the lock beside a timestamp, then the read | 1 |
| A further statement on that row | 2: a timestamp, then the check that the row is unchanged | 1 |
| Either, if the row has changed since the transaction's last timestamp | 2 | 2 |
| From one holder of a hot, indexed row to the next | 6 | 4 |
| `COMMIT` of rows in one range | 3: a timestamp and an entry | 3 |
| `COMMIT` of rows in several ranges | 5 | 5 |

## Options

| Option | Outcome |
|---|---|
| Use the unconfirmed read under the lock, as an autocommit write does | Unsound. The client sees the statement's result before the prewrite verifies it, so a deposed leader would show an outdated row. |
| Confirm that read, and date it by the row's version | Not built. It would also serve a hot row. But the write needs the version plus one, a repetition of the read needs the version itself, and the commit needs an id above both. |
| **Confirm it, and keep the transaction's last timestamp if the row is older** | Chosen. The result is an ordinary read at an issued timestamp, so no validation changes. |

## Rule

A statement that has not read yet sends the transaction's last timestamp t with its request for one row lock. Once the lock is granted, the leader reads the latest version as a confirmed read, and records it at t.
The row is *current* if it has no lock, version or share marker from t on. The statement then uses it, and keeps t. For a buffered row, the same answer replaces the check that it is unchanged.

The statement still requests a new timestamp beside the lock, and checks its schema leases against that. If it reads anything else, it moves to the new timestamp, but first confirms that its current rows have no commit in between.
If one has, or if the statement has already written, it runs again without this shortcut.

A hot row has changed since the timestamp of each waiter. When its holder's prewrite arrives with a commit timestamp, the leader therefore answers the first waiter, which keeps its position.
That takes a new timestamp and repeats its request while the commit is replicated, and so finds the row current. This is only a hint: the rule above applies to the new timestamp.

## Safety argument

- **The statement misses no acknowledged commit** (`current_row_leadership`). The read is confirmed by a follower that was asked after the statement began, or else by a quorum. A wait for the lock only makes the read later.
- **The row is that of timestamp t** (`current_row_tracking`). It has no newer version, and the timestamp cache refuses a one-phase or staged commit at or below t. A two-phase commit below t has its lock in place, which the read meets.
  A range that a forced commit has closed to t reports no current row.
- **The statement reads one snapshot** (`current_row_confirmation`). All its reads hold at its last timestamp, whether or not the row lock survives.
- **A write is not dated before a read on which it depends** (`current_row_write`). A unique guard at t, whose search ran later, would let the transaction be backdated past the deletion that freed its value.
  A statement that may add a unique value therefore moves first.
- **Schema changes.** No statement keeps a timestamp from before a switch or a drop that it must follow, or from before the version of a row that it has locked.
- **The [check for lost updates](lost-updates.md)** runs at the newest timestamp that a statement has received, not at t. My first version missed a row that was copied before t and deleted after it.
- **Retries, lost replies and older stores.** A repeated request finds its lock and reads again. A store of the previous release ignores the timestamp, and so reports no current row. No clock is involved.

The scenario `current_rows` fails without each named safeguard. I first counted the store's comparison of the version with t as a fifth, but no seed failed without it: the gateway passes the version of a locked row anyway.

## Results

One client ran each transaction for 2 s, with 3 stores, an index on the first row and a round trip of 3 ms between nodes. The figures are the measured median in ms, in alternating runs on 4 cores of a busy, shared host.

| Transaction | Before this change | After |
|---|---|---|
| Five updates in five tables | 85, 65, 80 | 62, 47, 46 |
| `FOR UPDATE`, then an update of that row | 42, 34, 38 | 30, 27, 26 |
| One update | 31, 29, 26 | 25, 26, 25 |

With 16 clients on one row, that change alone gained nothing: 12 to 40 transactions per second before, and 26 to 35 after, in five runs each. The early answer to the next holder then gave these measured rates, beside 600 reads of the row per second:

| Transaction | Without the early answer | With it |
|---|---|---|
| One update of an indexed row | 32, 28 | 46, 52 |
| One update without an index | 42, 28 | 53, 54 |
| `FOR UPDATE`, then an update of an indexed row | 29, 20 | 43, 36 |

## What remains

The targets were 140 per second on a hot row, and half of the latency for five writes. A holder still takes four round trips: one for the commit timestamp, two for the entry, and one to resolve the staged lock and hand the row on.
A read that passes the commit timestamp adds three. Going below that needs a timestamp that the leader chooses, and a successor that reads the uncommitted row.
