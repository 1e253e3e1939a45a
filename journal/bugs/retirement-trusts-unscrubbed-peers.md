# A damaged store retired in reliance on damaged peers

**Found by** the independent model testers of storage and of recovery, as regressions of [the scrub of Pebble](database-damage-is-not-found.md).

**Symptom.** A store with one bad block retired. If it held the only intact copy of a segment, that table became unreadable. If a peer had a bad
block too, the peer then exited, and up to 65 of 69 ranges were unavailable. If both scrubs finished first, `cluster status` called every range
unavailable while all served.

**Cause.** Meta took a peer that had not been scrubbed since the damage for intact. A damaged store reported all its replicas as not serving.

**Fix.** Each heartbeat has the age of the last complete pass of both scrubs. Only a peer whose passes began after the first report of the damage
counts. A damaged database has its own flag, which makes its ranges under-replicated. The scrub continues after a find, and a clean pass clears the flag.

**Cost.** The replacement waits for a pass of the peers, which at first caused [a crash loop](damaged-store-exits-after-each-restart.md).
Damage that arises after a peer's pass is still unknown.

**Tests.** `TestDamagedDiskWaitsForLaterScrubOfPeer`, `TestDamagedDatabasesServeButAreNotRedundant`, `TestScrubRecordsDamagedTableThatNoRequestReads`.
On real processes the store retired within 400 s, also with damaged segments on both peers, and the table stayed whole.
