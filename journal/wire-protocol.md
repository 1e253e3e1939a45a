# The gateway's own MySQL protocol

## Problem

With a server-side cursor open, acknowledged `INSERT`s were missing. The protocol library runs a cursor's statement on a second goroutine and goes on
reading commands, so two statements shared one session, and the end of the first cleared the pending writes of the second.

216 chaos seeds missed it because every workload uses go-sql-driver, which never requests a cursor, and no fault is involved. `wire_test.go` now
has a raw client for the commands that this driver does not send.

The library's server has more faults of which its handler interface gives no control:

| Fault | Evidence |
|---|---|
| With `--require-tls`, it sends an error and then serves the connection | Observed |
| It counts parameters with a walker that omits clauses, and counts strings that start with `:v` | Observed |
| No limit on a packet; it stops accepting after one error | Observed |
| It allocates 16 MiB for a 4-byte header before authentication, and has no limit on long data | Source |
| It parses and walks a prepared statement before the handler can check its depth | Source |
| One cursor per connection; closing any statement discards it; its statement's error is replaced | Source |
| An error after the first rows closes the connection, which rules out a useful `max_execution_time` | Source |

## Options

| Option | Verdict |
|---|---|
| A mutex around the session | The next statement waits for a cursor that only its own client can advance. |
| Filter the bytes below the library | TLS starts inside the library, so the filter sees only ciphertext. |
| Decline cursors and send all rows | The protocol allows it, but clients use cursors to bound their memory. |
| Own handshake and command loop | Chosen: about 700 lines in `gateway/wire`. The library still supplies constants, types and password hashes. |

Only the last was built. A cursor is materialized, as in MySQL. Suspending its statement would save the temporary file, but would hold a snapshot and a
schema lease for as long as the client waits. Rows are now encoded straight into the output buffer; the effect on speed was not measured.
