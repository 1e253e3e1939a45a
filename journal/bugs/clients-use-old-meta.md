# Only stores noticed an old copy of meta, and not always

Found by the independent model testers of the operator's tools and of the admitted limits, and by the model review of the design.

| Reproduction | Symptom |
|---|---|
| `lease_from_old_meta_outlives_it` | A schema lease from a refused copy stayed valid under the current meta, so rows got no index entry. |
| `create_table_under_old_meta_deletes_table` | A keyspace id from a refused copy belonged to another table. |
| `accept_old_meta_reissues_row_ids`, `transaction_overwrites_reissued_row_ids` | A gateway kept a block of row ids that the accepted copy issued again. |
| `stores_accept_recent_meta_copy`, `upgraded_stores_accept_old_meta` | A copy passed as current. A table vanished, and the next new table had its rows. |

By reading, a surviving gateway also ignored later `REVOKE`s and missed watched changes, because revisions had gone back. Old jobs resumed
with reissued fencing tokens, stores deleted runs on the word of any copy, and `accept-old-meta` undid the removal of stores.

**Cause.** Gateways, workers and commands trusted any meta that answered. Stores learned meta's position up to a second after a change was acknowledged, and those of format 2 had none.

**Fix.**

- A meta process serves those clients only once a majority of the stores has reported, none refuses it, and they have synced its new position; or once its leader has seen that.
  Until then it hands out no position, so a lagging store can still return to the current directories.
- Each call of such a client carries the last position that it knows. If the confirmed history lacks that, or was accepted since, a node executes itself again and a command fails.
  Restarting discards every cache without a list of them. It keeps the pid, so it also works without a service manager.
- A schema or account change is acknowledged, and a table version is leased, only after a majority of the stores has synced a later position. The leader wakes them through a long poll.
- A store also refuses a meta whose keyspace counter is below an id on its disk.
- `accept-old-meta` cancels unfinished builds, skips a million job ids, and repeats the removals that the stores' positions list.

**What remains.** A store of format 2 detects only a copy that lacks a table or an index.

**Cost.** After a restart of all meta nodes, no SQL runs until a majority of the stores is back, even on tables whose stores are.
Each step of a schema change takes one more etcd write and one sync on every store.

**Tests.** `TestCopyWithoutLastAccountChangeServesNoGateway`, `TestRunningGatewayCarriesNothingIntoAcceptedCopy`, and `internal/meta/registry/confirmation_test.go`.
