# Bulk work yields its core

Linux wakes a statement's thread behind a bulk thread although other cores are idle, and switches only at its next tick.
So stores and workers call `sched_yield` about every 0.1 ms of bulk work while there is traffic.
