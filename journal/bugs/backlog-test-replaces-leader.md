# The backlog test replaced its own leader

**Found by** the independent check of a clean clone: `TestLeaderRefusesWritesBeyondItsBacklog` got `not_leader` in 2 of 8 runs.

**Cause.** The test starts 24,576 proposals from inside the leader's event loop, which then handles them in one
iteration. The leader answers no probe meanwhile. Under the race detector on a busy machine that took more than the
1.5 s after which followers elect another leader; the failed runs show a new term, and none of the burst in a
follower's log. The stores behaved correctly. The test depended on the machine's speed, and an earlier change of its
tick interval had only moved the threshold.

**Fix.** The stores' timers are paused during the burst. The workload and the assertions are the same.

With eight copies of the race-enabled test on one core, 48 of 48 runs failed before the change, and 0 of 48 after it.
