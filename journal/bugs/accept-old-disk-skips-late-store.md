# `accept-old-disk` skipped a store that had not registered yet

Found by an independent model tester: in 3 of about 20 runs, a store was refused again after a successful `accept-old-disk` and a restart.

**Cause.** The command skips the named stores that already serve, so that it can be repeated. A new meta leader presumes every store alive for 3 s, so a store that had not registered yet passed for one that serves.
Pausing one store gives the same result; the tester's runs were not traced.

**Fix.** The command waits until each named store is refused, has sent a heartbeat, or counts as dead. In the last case it changes nothing.

**Test.** `accept_old_disk_skips_late_store`.
