# What one client can hold in a gateway

One goroutine looks at all connections every 100 ms, so a statement pays only a few atomic stores.

| Problem | Chosen | Not chosen |
|---|---|---|
| An idle transaction, or an unread result, holds its snapshot and with it garbage collection | Close the connection after 10 minutes | Roll back and fail the next statement: a second goroutine would have to use the session |
| A query outlives its client | `POLLRDHUP` on the socket of a statement that is older than 100 ms | A reading goroutine per statement costs a wakeup each time; peeking mistakes TLS's closing alert for a request |
| A sort takes all memory | Above a live heap of 4 GiB, interrupt the statement that has gone longest without output | Accounting per operator: the engine's hash tables and aggregate buffers have no hook, and its own limit calls `runtime.ReadMemStats` |

The victim is a guess. A dump keeps sending rows and is spared, but a long `COUNT(*)` can fail before the sort that is at fault.

## Time zones

`TIMESTAMP` values are not converted, so a session in another zone stored `NOW()` in local time. Converting would touch every key bound, default
and index expression. Zones other than UTC are rejected instead.

## A table that changed after the snapshot

A transaction that first uses a table after its schema changed still fails with 1213, much as MySQL fails with 1412. Reading at the older snapshot is
safe only through keys that were complete then, and a descriptor records neither when an index became public nor when `TRUNCATE` or an import
replaced the rows.
