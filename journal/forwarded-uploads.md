# Stores forward the copies of a file

## Problem

A worker sent two copies of each run and three of each segment: 26.5 bytes per integer row. Projected for links of 200 MB/s, that alone takes 26 s for
12 billion rows on 60 workers, and 66 s for 100 billion on 200, while the links of five times as many stores are nearly idle.

## Options

| Option | Verdict |
|---|---|
| The followers fetch the finished file, as the repair of a run does | Not built. It needs no new field, but the transfers are serial and each reads the first store's disk. |
| The followers fetch the file while it arrives | Not built. The first store would hold whole files in memory, and the worker would see no progress on two of its three requests. |
| A chain of stores | Not built. Every store is first equally often, so a chain balances nothing, and one slow store would delay two copies. |
| **The first store sends each message on to all others** (6740f11e) | Chosen. It buffers only gRPC's flow-control window. |

The response lists the peers that have acknowledged the file. The worker uploads to all others itself, so quorums, stragglers, full disks and
suspect stores keep their one implementation. A peer may delay an upload by 0.5 s plus the upload's own time, and is then left to the worker.

## Safety

No commit rule changes. A peer receives an ordinary upload with the worker's size, checksum and claim, and checks and syncs it as before. It is listed only after its own
acknowledgement. A lost reply or a crash of the first store leaves unlisted copies, as a lost reply always could: a run counts only once a checkpoint names it,
and a replica appends an ingest only when it has the file. A store that ignores the field lists no peer.

## Result

Projected: a worker sends 10.7 bytes per row, which lowers the floors to 11 and 27 s. **This was not measured on several machines.**

On one host, forwarding only moves the encryption from the workers into the stores. Measured with `RANGEFILL_FORWARD_UPLOADS=always` and
`rangefill bench --rows 40000000 --ranges 400 --stores 3 --workers 1 --gateways 1`, alternating, on 10 cores of an Intel Xeon virtual machine whose other cores and disk were busy:

| | Build, s | Workers, CPU s | Stores, CPU s |
|---|---|---|---|
| The worker sends all copies | 1.55, 2.38, 1.96 | 6.6, 8.2, 7.3 | 2.8, 3.7, 3.1 |
| Stores forward | 1.43, 1.97, 1.90 | 6.1, 7.2, 7.0 | 3.4, 4.0, 3.8 |

The stores take a fifth more CPU, and it is their threads that [delay statements](interference.md). So workers forward only if the stores' hosts outnumber
them, which is when it relieves the busiest link. The effect under traffic was not measured.
