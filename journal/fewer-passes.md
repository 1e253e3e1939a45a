# Removing passes from a build

## Problem

A live build is paced by [what it disturbs](build-disturbance.md#the-roofline), so its time follows its CPU time and its memory traffic per row. The aim was to halve both.
**The CPU time fell by only 7%.** The memory traffic of the sort batches fell from 84 to about 30 bytes per row (projected; these virtual machines have no cache counters).

## Narrowed batches (96804423)

An entry of three integers has 28 bytes, of which about 10 vary within a batch. One byte shuffle per key drops the others. The batch is sorted and kept in that form, the batches are merged
in a form that fits them all, and a last shuffle restores the key just before it is encoded. The sort and the merge are unchanged, since narrowed keys are ordinary keys.
It applies to keys of one width up to 64 bytes that lose a quarter and keep at most 32, so not to text or UUIDs.

On 10 cores of a busy Xeon, `rangefill bench --rows 40000000 --ranges 400 --stores 3 --workers 1 --gateways 1`, measured alternately:

| Batches | Workers' CPU s | Largest process, MiB |
|---|---|---|
| Whole keys | 12.1, 11.3, 11.7 | 733, 598, 673 |
| Narrowed, but restored before the merge | 10.9, 11.5, 12.5 | 549, 568, 576 |
| **Narrowed through the merge** | 10.8, 11.1, 10.9 | 516, 524, 566 |

## Each design by itself

Measured on an otherwise idle 32-core AMD EPYC virtual machine, with 6 stores, 4 workers and `rangefill workload init --rows 100000000 --ranges 1000`. Temporary switches selected a variant,
for which the cluster restarted and built the index once, without traffic or verification. There were three rounds, of which the first was slow for all but its first build.

| Variant | Seconds | Workers' CPU s | Stores' CPU s |
|---|---|---|---|
| **As landed** | 1.99, 2.01, 1.94 | 19.2, 20.0, 20.3 | 10.8, 11.6, 11.1 |
| Batches of whole keys | 2.35, 2.08, 2.17 | 22.0, 21.0, 21.5 | 12.9, 11.7, 11.9 |
| Encoded batches | 2.63, 2.01, 2.10 | 24.3, 21.7, 22.3 | 13.6, 11.3, 11.3 |
| Two sorts instead of three: batches of up to 98 MiB | 2.93, 2.76, 2.55 | 36.1, 34.3, 33.0 | 14.6, 12.9, 12.2 |
| A store copies an upload into its write buffer, instead of decrypting into it (before f40883a6) | 2.26, 2.20, 1.84 | 20.9, 21.1, 19.9 | 12.4, 12.4, 10.8 |
| Messages, socket buffers and scan chunks of a quarter of their size, to fit the L2 cache | 2.22, 2.02, 1.77 | 21.4, 20.5, 19.6 | 12.6, 11.5, 10.9 |
| A worker keeps its runs, and reads back only those of others | 2.14, 2.02, 1.92 | 20.9, 20.4, 20.6 | 11.5, 10.8, 11.0 |
| `--run-copies 1`, a bound for any cheaper second copy | 2.30, 1.84, 1.97 | 21.0, 19.2, 19.8 | 11.6, 9.9, 10.5 |

The removed copy is 2% of the stores' profile, which is within this noise. The effects under traffic were not measured by themselves; one live build as landed took 4.89 s and held the guard.

**Wrong guesses.** The third sort looked like the pass to remove, but it is what keeps the other two in the cache. And a worker's own runs are only a quarter of what it merges, which saves 1.4 of the 37 bytes
that pass through the stores, while keeping them takes fresh pages. With one worker and 30 million rows on the Xeon, the stores took 4.1, 3.6 and 3.8 s instead of 4.2, 4.3 and 4.2.

## What is left in the stores

In a profile of the Xeon's build before these changes, the cipher took 13% of the stores' samples, the kernel's copies and zeroing 11%, the copies inside TLS 5%, and checksums 4%.
All copies that this project or gRPC could avoid took 10% together, none more than 2.3%. The rest is system calls, scheduling and background work.
So the stores' time follows the 37 bytes per row, and those are [near their entropy](build-roofline.md#bytes).

## A sample of stale ranges

The owner exceeded its memory budget when a table of large rows had been split since it cached the routes. Each piece of a cached range was asked for the share of the whole range,
so one sample held 65 MB of responses instead of 7. The estimate now lists the ranges that answered (edc46f54). **Wrong guesses:** a narrower merge for large rows and smaller sample blocks did not lower the peak.
