# Operator commands took a quorum, or deleted healthy replicas

**Found by** the independent model testers of the operator's tools and of replicas.

| Reproduction | Symptom | Cause | Fix |
|---|---|---|---|
| `wait_until_stoppable_takes_quorum` | The command returned, and no write succeeded after the stop. | Two stores that could not reach each other counted as serving through the store to be stopped. | That store is no peer in the check, and the command has the remaining stores call each other. |
| The same | The same, for a meta node | A member that answered counted even without a leader, and with two members one counted as a majority. | A member needs a leader, and one of two is never stoppable. |
| `stoppable_before_first_snapshot` | Writes waited for 40 s after the stop, while `cluster status` showed no problem. | A store can report only the replicas that it has, so a voter without data counted as serving. | The sender of a snapshot reports its target until it has succeeded. Status, `wait-until-stoppable` and `remove-node` do not count that voter. |
| `range_split_removes_replicas` | `range split` reduced intact ranges to two voters. | It took the number of replicas from the table's first range. | It uses the cluster's number. |

**Failed fixes.** Excluding the store from the check was not enough, and the reproduction still failed: if that store leads, the two followers exchange no messages, and neither reports the other as unreachable.
Letting `remove-node` wait for every snapshot deadlocked in the simulation: a restarted replica waited for the removal, and refused the snapshots of its split children meanwhile. A store that waits for another is now exempt (`TestRemovalIgnoresSnapshotThatWaitsForIt`), and any other wait ends in a refusal.

A drain also counted dead stores as targets, and so could start without any way to finish. It now needs three other live stores.

**Tests.** `stoppable_test.go` (meta/health), `TestProbeFindsCutLinkBetweenFollowers` and `TestVoterIsReportedUntilItHasItsSnapshot` (store/replica), `TestOneOfTwoMetaNodesIsNotStoppable`, `TestDrainNeedsThreeOtherLiveStores` and `TestSplitDoesNotScatterFewerThanThreeReplicas` (cmd/rangefill).

**Cost.** A rolling restart waits for snapshots, and with two meta nodes for a third. `wait-until-stoppable` of a store must reach the live stores.

**Limits.** A missing replica is reported only once its leader has contacted it, which after a store's return takes some seconds if there are thousands of idle ranges. Two meta followers that reach the leader but not each other are not detected, because etcd's status does not show that link.
