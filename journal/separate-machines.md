# Weak scaling, wide rows and repair on separate machines

## Questions

One 32-core host cannot answer these, because its nodes share cores, memory bandwidth and one disk, and have no round trip between them.

1. With the same rows and writes per store, do build time, CPU per statement and write p99 stay within 1.25x from 6 to 18 and 54 stores? If not, what grows?
2. On one host the workers' memory traffic is much of a [build's disturbance](build-disturbance.md). How near to its idle time is a build whose workers have their own machines?
3. How fast does a store scan aged 3.3 KB rows beyond its memory under the customer's writes per store, and does a model fitted on 3 stores predict 9?
4. With capped disks, does the time to repair a lost store fall in proportion to the number of stores? It has been [timed](thousand-stores.md) only on simulated disks.

The first cluster has 6 stores, the smallest of question 1, and grows only once that works.
