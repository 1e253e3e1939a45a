# Failed commit groups starve a hot row

Open. Found by the [run on 300 stores](../../docs/scale.md#300-stores), whose machines lost 10 to 60% of their CPU time to the hypervisor.

**Symptom.** A few writes in 100,000 outlasted their client's 15 s, with or without a build or a fault.

**Measured on 300 stores.** The slow writes came in episodes. In one, about 20 writes per second, from many gateways, waited for up to 15 s and then ended within 2 s of each other.
Meanwhile one gateway, with 37% of its time stolen, counted 2,637 conflicts against a median of 19, mostly 200 to 330 in a second. Only 3 of its requests met another owner's row lock.
In each of its worst seconds, 29 to 37 of the 40 gateways abandoned a statement. That gateway also had the most or second most conflicts in the two other episodes that were examined. The records name neither rows nor the reasons of conflicts.

**Cause,** inferred from that and from the code. It is a feedback loop.

1. One sender that abandons a statement fails its whole commit group: it withholds its approval, or rolls the primary key back.
2. The members keep their positions and retry without a backoff. The queue is fair, but the whole backlog shares each failure.
3. Only a commit, or a wait for the row lock, counts as progress. A home that repeats failed groups shows none, so more senders reach their stall timeout.
4. Each sender expires at its own time, and returns after 5 s. With 40 senders, few groups of a slow home finish between two expiries.

The [stall timeout](slow-home-is-abandoned.md) does not prevent that. It follows the sender's *shortest* round trip to meta, so it stays at 2 s if only the home or the row's stores are slow.

**Reproduction.** `failed_groups_starve_hot_row` has 32 gateways that pause at random, three rows, and stores behind 70 ms each way and a mean jitter of 60 ms. That is harsher than the run on 300 stores, and delays the stores instead of the home.
Each figure is one run of about 6,000 statements, on a shared host. The starred ones used an earlier form of the script, with other random pauses.

| Binary | Failed statements |
|---|---|
| d859ed1e | 22, 4, 1,202 |
| With timestamps from a majority, and the split of package txn | 734, 896, 1,153* |
| The same, without the delay of the stores | 0 |
| The same, with a stall timeout of at least 8 s | 0, 4 |
| The same, where the members of a failed group admit no new ones to their retry | 1,411* |

So d859ed1e has the bug too. These runs are too few and too scattered to tell whether it has become more frequent; the rules for groups and for abandoning have not changed.
In the run with 1,153 failures, senders abandoned 3,289 statements. Of nine failed groups, with up to 625 members, six were rolled back, two lost the row lock, and one lacked an approval.
With 20 gateways and at most 40 ms each way, neither binary failed a statement in three runs, whose slowest writes took 7 to 12 s.

**Not adopted.** The longer timeout would delay every statement whose home is cut off from the stores by 6 s more, and has not run under faults. The smaller retry group did not help.

**Options,** not built.

- The home reports progress while the stores of a running commit answer, and after a group that a sender has failed. A home that cannot reach an index's range must still report none.
- Receipts instead of approvals, so that a sender withdraws only its own statement. That is a new commit rule.
