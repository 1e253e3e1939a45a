# A build that loses a zone

The target is 1.6 times the duration without a fault. **It is missed: a frozen zone costs 1.3 to 3.7x, and the main cause is not confirmed.** [failover.md](failover.md#results) has the earlier rounds.

All figures are measured with `go run -tags gms_pure_go ./test/failover -build -fault-duration 1s -settling-duration 1s`. A fault lasts until the build ends. No statement failed.

## One build's timeline

a67939c1 with `-rows 8000000 -capacity 2000`, on 22 shared cores of an Intel Xeon virtual machine, with the data in memory. The build took 2.1 s without a fault.

| Seconds after the fault | Killed | Frozen, two runs |
|---|---|---|
| New owner, after meta's election and the missed heartbeats | 1.4 | 2.1; 2.5 |
| The backfill ends | 3.0 | 6.8; 6.1 |

The barrier preceded each fault, so no schema lease delayed these builds. The logs also showed two flaws of the method. The target `zone` fails the owner even in another zone,
which left one worker of three in both frozen runs. A worker that was frozen earlier may miss twice as many heartbeats. The target `owner-zone` avoids both.

## Bulk calls end at a suspicion

From 2cfd21f0 on, a bulk call without progress for 50 ms starts the pings of its store's KV connection, and fails once the store is suspected.
Scans, run placement and staging avoid that store until it answers. The timeouts of 2 to 5 s remain for a store that answers pings, as one with a hung disk does.
A checksum request still waits, since no other store can answer it. No safety rule changes: the outcome is unknown, as after a broken connection.
The simulation has no pings, so only tests with processes cover this.

## Results

`-rows 15000000 -capacity 4000`, in three alternating runs on an otherwise idle 32-core AMD EPYC virtual machine. Four clusters ran at once, on eight cores each and one disk.
A limit of 57 s per series ended the builds marked "none", and may have cut a series' last verification.

| `CREATE INDEX` (s) | No fault | Frozen | Ratio | Killed |
|---|---|---|---|---|
| `owner-zone`, before | 7.9; 12.0; 9.6 | 23.0; 17.3; 18.1 | 1.4 to 2.9 | none |
| With the suspicions | 12.9; 6.1; 7.6 | 17.3; 22.4; 16.4 | 1.3 to 3.7 | none |
| With worker heartbeats every 100 ms | 9.3; 5.9; 6.4 | 20.7; 17.3; 17.0 | 2.2 to 2.9 | none |
| With both | 6.6; 6.1; 7.2 | 10.5; 18.1; 15.9 | 1.6 to 3.0 | 17.4; none; 11.0 |
| `zone`, before | 11.5; 7.1; 6.8 | 15.4; 12.3; 16.7 | 1.3 to 2.5 | 8.0; 7.3; 9.3 |
| With the suspicions | 8.1; 5.2; 5.6 | 24.5; 7.5; 10.6 | 1.4 to 3.0 | none; 9.6; 10.4 |

**Neither change shows a gain within this spread, so bulk timeouts were the wrong guess for the main cost.** With a killed zone, the later builds were even slower, for an unknown reason.
`minHeartbeatInterval` stays at 200 ms. The suspicions stay because they remove a wait that a test shows.

With the suspicions, on the Xeon and in memory, `owner-zone` mostly cost less:

| `CREATE INDEX` (s) | No fault | Frozen | Killed |
|---|---|---|---|
| The flags above, eight cores | 7.3; 5.4 | **26.6**; 6.0; 5.8; 6.8 | |
| `-rows 40000000 -capacity 2000 -build-lead 2s -settling-duration 2s`, ten cores | 11.5 | 10.0 | 10.4 |
| The same without the suspicions | 7.4 | 11.1 | 8.8 |

**The next hypothesis is pacing.** In the build of 26.6 s, the new owner came after 2.4 s and the backfill took 22.8 s more. `rangefill_meta_build_share` was sampled only in the three fast builds.
It fell to its minimum of 0.04 at the failover, and was above 0.2 again within 2 s. The new meta leader imports the latency baseline of three zones, which two zones may be unable to meet. [A model](latency-attribution.md#kalman-filters) of the controller gives 1.7x.

## A gateway that fails before the barrier

The owner must wait for its schema lease. Only the gateway compares a commit timestamp with the lease; stores do not check schema versions.
With `-faults kill:gateway -build-lead 10ms`, in the EPYC runs of both binaries:

| Option | Result |
|---|---|
| **A lease of 10 s** | 12.7; 21.2; 18.3; 11.8; 11.9; 11.7 s |
| `-lease-ttl 3s` | 10.6; 11.7; 11.4; 13.6; 7.3; 10.8 s. Not the default, because a gateway that renews 2.3 s late during an index change would fail its transactions. |
| End the lease at a refused connection | Unsafe: a firewall also refuses connections, while the gateway still commits. |
| Advance the oracle past the expiry | Not built. It would also expire the other gateways' leases and locks. |
| A minimum schema version at the oracle or the stores | Not built. It is a new commit rule. |

The wait is at most 10 s, whatever the size of the table.
