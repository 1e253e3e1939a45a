# On a slow network, every schema version stalled all writes

Found in a smaller form of the open `slow_network_fails_writes_during_faults`: 6 stores, two gateways of 500 statements/s, a round trip of 84 ms, churn and kills, on three or four shared cores.

**Symptom.** At each version of a build, the write p50 rose from 0.35 s to between 2.3 and 3.3 s. Some writes then took 12.7 s.

**Cause.** A gateway keeps using its lease while it obtains the next one, but gave that up after a constant 1 s, or at its next round of renewals. The grant takes longer at that round trip, so every statement waited for it, from its start again.
After 2 s without progress, senders also abandon the home of a hot row. Both gateways then wrote those rows, and each commit took 2 to 5 s.

**Fix.** The grant gets 40 round trips to meta, between 1 s and half a TTL, and the renewals skip the lease meanwhile. `CREATE INDEX` waits as long for a gateway that still uses the previous version. No safety rule changes: the waiter waits for the previous lease as before.

**Result.** One run each, of about 95,000 statements: the worst p50 of a second at a version fell from 2.7 to 1.2 s, and the slowest write from 12.7 to 9.6 s. No statement failed in either.

**Cost.** Above a round trip of 25 ms, `CREATE INDEX` waits up to 5 s instead of 1 s for an unresponsive gateway.

**Test.** `TestSlowGrantOfNextVersionStallsNoStatement`.

**Still open.** The script was not repeated at its own size. The remaining slow writes were all on hot rows, and followed an [abandoned home](slow-home-is-abandoned.md).
