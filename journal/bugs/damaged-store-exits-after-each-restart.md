# A damaged store exited after each restart

**Found by** the independent model tester of recovery, as a regression of [the wait for scrubbed peers](retirement-trusts-unscrubbed-peers.md).
With one bad block in a table that was read, a store exited 73 times until it retired after 303 s.

**Cause.** Nothing ended the pause between the peers' passes, and the store served meanwhile.

**Fix.** After a new report of damage, meta's heartbeat responses make every store start a pass. A starting damaged store waits unregistered
while every range has a serving quorum without it, and is admitted if a peer dies or finds damage.

**Cost.** One further pass on every store. The replacement takes as long as that pass, at 16 MiB/s: over two hours for 130 GB. A change of the meta leader restarts the wait.

**Tests.** `TestDamageReportRequestsScrubOfPeers`, `TestDamagedDiskWaitsForLaterScrubOfPeer`.

**Not fixed** until [later](damaged-databases-need-operator.md). 3 of 20 runs still had repeated exits. In the one with full logs, the damaged block held the store's identity, so the database did not open
and the store could not register. That needs an operator. A running store with such damage also exits when it reopens its database to retire.
