# Gateways and workers outlived `recover-meta` with forgotten state

Found by an independent model tester.

| Script | What the survivor had missed | Symptom |
|---|---|---|
| `recovered_meta_forgets_schema_lease` | A schema lease | A build did not wait for its transaction, and the public index lacked a row. |
| `recovered_meta_acknowledges_forgotten_job` | Two queued jobs | An import and a `CREATE UNIQUE INDEX` reported the success of later jobs with their ids. |
| `recovered_meta_stalls_build` | A `job pause` | The worker kept the forgotten state, and the build hung. |

**Cause.** Only meta's position shows that a survivor is behind. It advances once per second and with each schema change, but not with these writes.

**Fix.** The first leader after a recovery writes a fence before it serves a client. Meta refuses every client whose position is of a period of leadership from before the fence. Every gateway, worker and command that has used the earlier history then restarts or fails.

**Argument.** A client names its position in each call, and on each connection for timestamps. A gateway with a forgotten lease, however long it is paused, thus gets no commit timestamp from the survivor.
The fence and the recovery's count are written in one transaction, so a crash repeats the change. Persisting a position for every lease and job would have cost a sync of the stores each.

**Cost.** A recovery closes all SQL connections.

**The first version** changed the acceptance id, as `accept-old-meta` does. A second independent model tester found that the stores restart on that too, which cost one without shared memory its proof
(`recovered_meta_stops_stores_beside_dead_peer`), and that it also happened during the upgrade of a cluster that 23a1ea9f had once recovered (`upgrade_restarts_recovered_cluster`).

**Tests.** The scripts, which now expect the closed connections, and `TestEachRecoveryReplacesHistoryOfClientsOnce`. The simulation never recovers etcd.
