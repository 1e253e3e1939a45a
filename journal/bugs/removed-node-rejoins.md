# A removed store joined again, and a removed meta node could not

Found by the independent model tester of the operator's tools: `removed_store_rejoins_under_systemd_unit` and
`removed_meta_node_does_not_rejoin`.

**Symptom.** A drained store exited with status 1, systemd started it, and the balancer filled it again. Deleting its directory as advised took
the quorum of 68 of 150 ranges. A removed meta node that `restart-node` had reinstated exited at every start, which failed every `cluster start`.

**Cause.** Meta refused only the drained process, not its successors. A meta member had no case for a leader that does not list it.

**Fix.** Both roles exit with status 0 when they learn of their removal, with their data in place, and again at every start. That includes a store
that was removed while it was dead. The file `rejoin` in the data directory, which `restart-node` creates, lets the node join as a new one, and is
deleted when the node is ready. A member notes that it is rejoining before it asks the leader to replace it, since an interrupted replacement looks like a removal.

**Rejected.** An automatic rejoin of meta nodes would undo every removal under systemd. A flag would stay in the unit's environment and undo the next one.

**Cost.** Adding a removed store again takes one more step. A running store whose disk is retired registers once more, 1.5 s later, before it sets its data aside.

**Test.** `TestRemovedNodeJoinsAgainOnlyOnRequest`.
