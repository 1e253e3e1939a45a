# Verifying an index

## Problem

`index verify` must compare 12 billion rows with their entries in bounded memory, name the wrong keys,
and share no sorting or merging with the build whose result it checks.

## Options

1. Sort the expected entries and merge them with the index. This repeats the build's shuffle, with the
   same cost and the same possible mistakes.
2. Look up each row's entry and each entry's row: two random reads per row.
3. Sum a hash of the entries per bucket on both sides, and rescan only after a difference.

Only the third was built. A pass returns 4,096 counts and sums per span. Buckets that differ are
divided 128 ways per further pass until their entries fit in 64 MiB, and are then listed. That is one
pass for a correct index and, by calculation, three at 12 billion rows for a wrong one. Two different
sets of entries in a bucket have equal sums with a probability of about 2^-64.

Rows are encoded one at a time, as SQL writes encode them, and not by the build's vectorized encoder,
so a difference between the two shows up as a mismatch.

## Measured

5 million rows in 200 ranges, with 3 stores, a worker and the client on 3 cores of a shared 32-core AMD
EPYC host: `rangefill index verify` took 0.69, 0.57 and 0.54 s. The worker used 2.39 CPU seconds for
the three runs, or 160 ns per row for both sides together.
