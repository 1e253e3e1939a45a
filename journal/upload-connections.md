# Uploads without HTTP/2

## Problem

A build moves 37 bytes per integer row through the stores: 5.4 of the scan, two run copies of 5.5, one read of a run, and three replicas of 5.15.
The stores run at the priority of the statements, so their CPU time is what [disturbs them](bulk-isolation.md).

Figures are measured on an Intel Xeon virtual machine whose other cores and disk were busy, unless marked. In a `perf record` of an idle build of 40 million rows,
the transport took about a third of all CPU time, and more than half with UUID keys. The stores' 74 ns per row were:

| Part | ns |
|---|---|
| Receiving: the kernel, decryption, checksums | 15 |
| Receiving: gRPC's frames, their copies, and the copy into the write buffer | 13 |
| Writing files, mostly new pages of the page cache | 9 |
| Sending scans and runs | 11 |
| Reading and projecting blocks | 10 |
| Others | 16 |

## Options

| Option | Verdict |
|---|---|
| Pass gRPC's frames to the file without joining them | Not built. It saves one copy, about 5% of the stores' time (projected). |
| Let gRPC send the caller's buffer | Not built. It may read the buffer after a cancelled call has returned, and the cache misses only move to the next copy. |
| The frames of KV requests | Not built. They queue copies without flow control, and one poller reads them all. |
| **One TLS connection per concurrent upload** | Chosen |
| That for scans and the reads of runs too | Not built. A merge reads a few KB from every store, so a large cluster would mostly pay for handshakes. |

The sender encrypts from its file, and the goroutine that writes the file decrypts into its own buffer. The socket buffers take the place of gRPC's window, and are no larger,
because the sender's timeout of the response covers all that they hold.

gRPC still carries files below 1 MiB, forwarded copies, and any upload whose dial fails or takes over 50 ms. Slow links, relays and paused peers therefore keep their
behavior. Both paths end in one function, so no rule for checksums, claims or syncs changes. An idle connection is closed after 0.5 s, which bounds their number.

## Result

Two clusters of 3 stores and 1 worker built and dropped the index of `rangefill workload init --rows 20000000 --ranges 200` alternately:

| CPU seconds | Stores | Worker |
|---|---|---|
| gRPC | 2.42, 2.09, 1.83, 1.77 | 5.14, 4.72, 4.32, 4.00 |
| Upload connections | 1.97, 1.74, 1.58, 1.50 | 4.77, 4.51, 3.94, 3.96 |

An [import](import-job.md#conversion-by-column) on an idle 32-core AMD EPYC host took 32, 30 and 30 CPU seconds instead of 34, 32 and 33. The effect on the latency of statements was not measured.
With hundreds of stores, nearly every upload needs a handshake, which was not measured either.
