# Detecting paused peers

## Problem

A stopped process or a partition leaves TCP connections open. gRPC raises any client keepalive interval
to 10 s, which is a whole lease: a worker would lose its claim while it waits for one paused meta node.

## Options

- **A deadline on every call.** Scans, snapshots and watches have no natural one.
- **Server pings with a read deadline on the client.** A gRPC server pings only when it receives
  nothing, so a client that only sends, such as a Raft stream, would reset healthy connections.
- **Chosen: the pool watches its sockets.** After 1.5 s without a received byte it sends a health check,
  and after 3.5 s (6 s for bulk traffic) it closes the socket. A busy connection is never probed. The pool
  counts ticks instead of time, so a process that was itself paused does not blame its peers.

## The etcd client

`clientv3` balances calls over all members, so one paused member delays a third of them, and it does not
say whether a failed transaction was sent. `metakv` calls etcd's gRPC API on the pool's connections
instead. It stays on one member, which the Meta service's redirects make the leader, and changes member
after a timeout of 1.5 s. A transaction is retried only if it provably was not proposed.

## Bulk traffic

Go's TLS makes one system call per 16 KiB record, and gRPC's default buffer pool zeroes every buffer.
The transport collects the records of one write into one system call, and its pool does not zero. Both
follow from reading the sources; their gains were not measured separately.
