# One goroutine for a store's I/O

## Problem

At 5,000 writes and 2,000 reads per second, six stores spent about 900 µs of CPU per statement, and the profile
was flat. Every socket had a goroutine, and every log sync a hand-over to another. Go's scheduler answers each
such wakeup with a second one, for a thread that looks for more work, and on a virtual machine a wakeup costs
more than a small request.

## Design

`internal/poller` has one level-triggered epoll set for the accepted frame connections, the deferral timer and
the completions of log writes. A batch of ready descriptors becomes one iteration of the replication core.

- **TLS is unchanged.** Each connection's blocking read loop runs as a coroutine (`iter.Pull`), which yields
  instead of waiting. One `recvfrom` per turn means that no call ever finds the socket empty.
- **A socket must leave Go's poller,** or an idle thread still wakes for each packet. The descriptor is
  duplicated and made blocking, the original is closed, and calls pass `MSG_DONTWAIT`.
- **Log writes use `io_submit` with `RWF_DSYNC`,** after the iteration's messages have been sent. A write that
  extends a file would block there, so the first pass over each file, a frame above 256 KiB and any failure go
  to a worker. So does everything where the interface is missing, and in the simulation.
- **A blocked callback must not cut the store off.** A watchdog starts another polling goroutine after 100 ms.
  Applies and reads move to workers while they take half of the time, or while slow ones take a fifth.
