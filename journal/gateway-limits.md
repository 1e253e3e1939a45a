# What one client can hold in a gateway

One goroutine looks at all connections every 100 ms, so a statement pays only a few atomic stores.

| Problem | Chosen | Not chosen |
|---|---|---|
| An idle transaction, or an unread result, holds its snapshot and with it garbage collection | Close the connection after 10 minutes | Roll back and fail the next statement: a second goroutine would have to use the session |
| A query outlives its client | `POLLRDHUP` on the socket of a statement that is older than 100 ms | A reading goroutine per statement costs a wakeup each time; peeking mistakes TLS's closing alert for a request |

## Memory

The first design had no accounting: above a live heap of 4 GiB it interrupted the one statement that had gone longest without output. One victim
per collection cannot keep up with 100 allocating statements. Now sorts, groups, large packets, syntax trees and cursors reserve from one budget in
256 KiB chunks. The heap check remains for the rest, and interrupts a fraction of the running statements: twice the relative excess.

Measured once each, on a shared 32-core host, with `--max-heap-bytes 512MiB` and 100 clients that each process 40,000 rows of 4 kB:

| Design | Statement | Peak resident memory | Succeeded |
|---|---|---|---|
| One victim per collection (22dcf4d) | Sort | 14.9 GB | 80 |
| Budget, heap check and a soft limit for the collector | Sort | 0.79 GB | 1 |
| Heap check and soft limit alone | Window, which reserved nothing | 0.90 GB | 1 |

The heap check alone bounds memory almost as well, which was unexpected. The budget's gain is that it fails a statement that holds memory, where the
heap check guesses and can fail a long `COUNT(*)`. Two of these sorts would fit, and one succeeds: all grow together and most fail together. Waiting for
memory was not built, because statements that wait while they hold memory can deadlock.

## Stack depth

Go cannot recover from a stack overflow, so depth is bounded before parsing, from the tokens of any statement above 20,000 bytes. A check on the syntax
tree would come too late, and so does one on tokens alone: the tokenizer calls itself for adjacent strings, executable comments, `NOT` and `FOR`. The
first two were found by reading it. `NOT` was found when 3 million of them crashed the first fix. These are now counted on the raw bytes.

Below the limit, planning can be slow and cannot be interrupted: with the SQL engine's planner, 19,000 additions took 15 s and 2,000 unions over 25 s.

## File descriptors

The protocol library left its accept loop at the first error. With `prlimit` on a running node of each role, every other listener recovered, but each
node used a full core meanwhile; the HTTP port's multiplexer retries without a pause. It and the SQL listener now wait 100 ms and retry.

## Time zones

`TIMESTAMP` values are not converted, so a session in another zone stored `NOW()` in local time. Converting would touch every key bound, default
and index expression. Zones other than UTC are rejected instead.

## A table that changed after the snapshot

A transaction that first uses a table after its schema changed still fails with 1213, much as MySQL fails with 1412. Reading at the older snapshot is
safe only through keys that were complete then, and a descriptor records neither when an index became public nor when `TRUNCATE` or an import
replaced the rows.
