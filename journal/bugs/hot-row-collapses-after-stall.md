# After one stall, the writes of hot rows never recovered

Found by the [run on 300 stores](../where-the-time-goes.md), whose recorder samples where statements wait. It very probably also caused the [earlier failure](../separate-machines.md#300-stores) at that size, which has the same symptoms and no such samples.

**Symptom.** A meta failover of 2 s was followed by a write p50 of 15 s. A third of the writes failed for the remaining three minutes, long after the build and the churn had ended. Reads were normal, no statement waited for admission, and the stores were 60% idle.
Three quarters of the gateways' statements waited for a forwarded call, or in the queue of a hot row. Those held the clients' connections, so all writes were late.

**Cause.** It was a feedback loop.

1. A sender abandoned a home that had completed nothing for the row in 2 s, or in 10 s if the home committed other rows. It then ran the statement itself.
2. The row's leader grants the lock in order. With 40 gateways in its queue and commits of 0.3 s or more, the home had one turn in over 10 s, so all senders abandoned it again: 700 statements per second.
3. A sender that abandons an approved statement rolls back its whole group, and one home counted 2,329 failed members in 2 s.
4. A group accepted members for only 100 ms, which is 500 to 900 statements. With a cycle of about 1 s that equals the hottest row's rate, so a backlog did not drain. That probably began the 1,748 failures without a fault, on a home that had lost half of its CPU time to the hypervisor.

**Wrong guesses.** [Admission](slow-network-collapses-admission.md), staging and watches were fixed as the likely causes. They were real, and the failover fell from 21 s to 2 s, but the collapse recurred. Hot rows had been tested with 12 gateways and no delay, where a round of all gateways takes far less than the timeout. The 10 s were an earlier repair of the same loop, by a longer constant.

**Fix.**

- A sender asks the home whether the row advances: whether a queued writer has committed, or has had an answer from the row's leader while it waited. It abandons only a home without such progress. That replaces the timeout of 10 s.
- An abandoned statement goes to the next home, on which the senders agree. It runs on its sender only after five homes.
- A group accepts members for 500 ms. Only a backlog reaches that.

No rule for commits changes: an abandoned statement has no effect, and was repeated before too.

**A mistake that I caught by rereading.** The first version answered the old probe's service name with an error, which a gateway of 23a1ea9f takes for the death of a lock's owner.

**Cost.** A home that cannot reach a row's stores is abandoned after up to 2.5 s, instead of 2 or 10. While a row's range has no quorum, a statement tries up to five homes, 2 s each. Behind a backlog, the first member of a group waits up to 400 ms longer.

**Tests.** `hot_row_collapses_after_stall` has 20 gateways and a round trip of 60 ms. Before the fix, 2,066 of 4,442 updates failed at a median of 22 s, and the collapse began even before the stall. After it none failed in three runs, at 0.6 to 0.7 s.
`TestHomeIsAbandonedOnlyWithoutProgressOfItsRow`, `TestProbeOfAnyServiceSucceeds` and `TestRowLocks/queued_writer_shows_progress` run in CI. The three changes were not measured apart, and only the [run on 150 stores](../where-the-time-goes.md#the-collapse), in which no statement failed, exercises the longer group. 23a1ea9f fails the script too, and passes its control.
An independent model tester applied 155,000 increments exactly once under kills, pauses and partitions, also beside 23a1ea9f.
