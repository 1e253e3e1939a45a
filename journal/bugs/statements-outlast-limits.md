# Three statements escaped the limits on time and memory

**Found by** independent model testers: `concurrent_repeat_exceeds_gateway_memory`, `long_disjunction_stalls_block_scan` and `many_unnamed_indexes_survive_kill`.

**Symptom.** 48 concurrent calls of `REPEAT` took eight times the heap limit. An `OR` of 18,000 branches, and 10,000 unnamed indexes, outlasted a timeout and `KILL`.

**Cause.** No budget counted an intermediate value. A block scan examined the whole subtree at each `OR`. The search for an index name preceded the check of the count.

**Fix.** A statement reserves its largest value in the shared budget before the allocation; the peak was then 706 MiB for a limit of 512 MiB (measured once). A condition with over 256 connectives is evaluated by rows, each of which checks for cancellation. The count is checked first.

**Test.** The scripts.

**Cost.** A statement keeps that reservation until it ends. Several large values of one statement are still limited only by the watchdog.
