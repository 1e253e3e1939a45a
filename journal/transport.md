# Transport

All figures are measured on an 8-core AMD EPYC virtual machine. "The load" is
`cluster start --stores 6 --workers 4 --gateways 2`, 1 million rows in 200 ranges with the index public,
and `workload run --rate 1800` for 12 s. CPU is the sum over all nodes, from `/proc/PID/task/*/schedstat`.

## Small messages

Sending and receiving gRPC was 27% of a store. A message passed a sender goroutine, gRPC's writer and
reader, and a receiver goroutine, and each hand-over can wake a thread. Raft batches, KV requests and
timestamps now travel as frames (`internal/rpc/frame_*.go`): the producer encrypts and writes without
blocking, and the socket's reader calls the handler. Only what the kernel does not accept at once goes to a
goroutine, so a slow peer cannot stall the Raft event loop.

| Under the load | Cores | Read p50, p99 (ms) | Write p50, p99 (ms) |
|---|---|---|---|
| gRPC streams (three runs) | 5.76, 5.68, 6.18 | 20, 18, 12; 83, 73, 39 | 60, 52, 33; 209, 171, 93 |
| Frames (two runs) | 5.95, 5.73 | 7, 7; 29, 27 | 22, 22; 64, 66 |

The third gRPC run directly followed the first run with frames; the others were 10 minutes earlier.

Wrong guess: CPU time would fall with the cost of a message. Near saturation it does not, because queues
then shorten and every batch shrinks. The gain shows as latency. The timestamp oracle, whose clients can be
run in a closed loop, shows the cost per message: about half ([timestamp-oracle](timestamp-oracle.md)).

What remains in a store is 12% for writes and 7% for reads, three quarters of it in the kernel: loopback
TCP, and the interrupt that wakes the receiver's core.

**One Raft iteration per socket read** instead of one per frame left CPU unchanged at `--rate 3500`, and
lowered write p99 from 83, 57 and 60 ms to 44, 55 and 39 ms (alternating runs).

Considered and not built:

- *Skipping the read that returns `EAGAIN`.* It causes no wakeup, and with edge-triggered polling a
  shutdown that arrives together with data would go unnoticed.

**One Raft connection per pair of stores** lets TCP's acknowledgements travel with the replies. In two profiles on a 32-core host, sending
them fell from 2.5% to 1.4% of a store. Both stores prefer the connection that the lower id has dialled, unless it comes from a
superseded process, and both monitor it. Forcing delayed acknowledgements on one-way connections was not tried: ten small
unacknowledged packets can fill the congestion window and stall the sender for 40 ms.

## Detecting paused peers

A stopped process or a partition leaves TCP connections open. gRPC raises any client keepalive interval
to 10 s, which is a whole lease: a worker would lose its claim while it waits for one paused meta node.

- **A deadline on every call.** Scans, snapshots and watches have no natural one.
- **Server pings with a read deadline on the client.** A gRPC server pings only when it receives
  nothing, so a client that only sends, such as a Raft stream, would reset healthy connections.
- **Chosen: a client watches its socket.** After 1.5 s without a received byte it sends a health check or
  a ping frame, and after 3.5 s (6 s for bulk traffic) it closes the socket. A busy connection is never
  probed, and neither is one without a call or an unanswered frame. The client counts ticks instead of
  time, so a process that was itself paused does not blame its peers.

## The etcd client

`clientv3` balances calls over all members, so one paused member delays a third of them, and it does not
say whether a failed transaction was sent. `metakv` calls etcd's gRPC API on the pool's connections
instead. It stays on one member, which the Meta service's redirects make the leader, and changes member
after a timeout of 1.5 s. A transaction is retried only if it provably was not proposed.

## Bulk traffic

Go's TLS makes one system call per 16 KiB record, and gRPC's default buffer pool zeroes every buffer.
The transport collects the records of one write into one system call, and its pool does not zero. Both
follow from reading the sources; their gains were not measured separately.

TLS already buffers a record, so gRPC's read buffer only added a copy. Without it, stores spend 151 to
174 ns per row of a build instead of 170 to 217 (20 million rows, eight builds each, in two alternations).
With the buffer, their profile was 13% copies, 8% decryption, 6% socket reads and 10% sending, and most of
the rest was the file system. The remaining copies, from frames to a message and from there to its fields,
are about 10 ns per row of a build's 570, which does not pay for a second bulk protocol.
