# An outage was reported as healthy

**Found by** the independent model tester of the operator's tools.

| Reproduction | Symptom | Cause | Fix |
|---|---|---|---|
| `health_is_200_without_meta_quorum` | `/health` gave 200 on a gateway that could serve no query, so a load balancer kept it. | Readiness was set once. | A node reports a problem while its liveness lease has not been renewed for 5 s. |
| `cluster_start_ignores_waiting_nodes` | A repeated `cluster start` exited with status 0 while all stores were refused. | It skipped every node that had a process. | It waits for a running node that reports a problem, and then fails with it. |

`cluster status` had two similar faults: it listed a store as `alive` although meta received no heartbeat from it, and a dead one as `draining`.

**Tests.** `TestMissingMetaQuorumIsReported` and `TestRepeatedStartFailsWhileStoresAreRefused` (cmd/rangefill).
