# Queued transfers to a dead store delayed its repair

Found by the independent model tester of the operator's procedures: `queued_transfers_delay_repair`. 3bddb47 has it too.

**Symptom.** After `remove-node` of a dead store, 64 ranges stayed at two replicas, and were repaired at one in 2.6 s. After 30 s, 53 remained.

**Cause.** A store's leaders move before meta sees its death, so the scheduler queued 64 leader transfers back to it. Each timed out in the store's one paced slot, and a range with a queued operation gets no repair.

**Fix.** An operation fails at once if the store that would receive the leadership or a new replica is dead. All 64 ranges were then repaired within 4 s. There is no cost.

**Test.** `TestQueuedOperationSendsNothingToDeadReceiver`, and the script.
