# Reconciling an old copy of meta with the stores

## Problem

`accept-old-meta` cancelled the copy's jobs, and repeated imports and truncations from a list of keyspace ids and index hashes that the stores kept.
Every later feature broke one of its assumptions, which gave [five bugs](bugs/old-meta-loses-later-changes.md). It also undid `ALTER TABLE` under rows that had followed it:
a `BIGINT` of 50000000000 read as the `INT` -1539607552.

## Options

| Option | Verdict |
|---|---|
| Teach each job's rollback that it may have succeeded | The import had such a case, and a later `ALTER TABLE` defeated it. Every new kind would need another. |
| Keep more hashes and timestamps in the stores' list | That decides whether the copy's definition fits the rows, but can only give a table up if it does not. |
| **Keep the definitions in the list, and run no rollback** | Chosen |
| Keep all tables in the list | It would also recover new tables, but every `CREATE TABLE` would send a list of all tables to every store. |

## Rules and argument

| Rule | Why it is safe |
|---|---|
| The list has each table that was ever switched or replaced, or is on either side of a foreign key. A store keeps an entry until it drops the keyspace. | A version of such a table is acknowledged, and leased, only once a majority of the stores has synced a list with it. So no row is written under a definition that those stores lack. |
| A table takes the listed definition if its keyspace id or its switch timestamp is higher. | Both rise across acceptances, which skip ids and timestamps. A list from before an earlier acceptance therefore replaces no later change, and a repetition has no effect. |
| A table with the listed keyspace and columns gains the listed indexes, as unverified. | It loses none by that, except to a later one of its name, and gains none that either history has dropped. |
| The copy's definition enters the history until the time at which the lost history replaced it. | The list has that time for each retained definition. Snapshots under a definition in between are refused. |
| Names stay those of the copy, and foreign keys are mapped by table id. | The list lacks the tables that were only renamed. |
| Unfinished jobs end without a step. Changes and indexes that are not public leave their tables in one version. | The intermediate states protect writers from a deleted keyspace, and these are not deleted. |
| A keyspace that no table has is deleted only if a store has dropped it, or the copy itself has retired it. Otherwise it loses its record and its tombstone, and is orphaned. | A drop by either history followed a statement or a rollback. A tombstone alone proves nothing, because it is written at a keyspace's creation. |
| The announcement and the action use one function. | |

No rule depends on a clock. If the command is interrupted, the stores still refuse meta, which deletes nothing meanwhile. The command ends the jobs and meta changes the tables,
so they refuse each other across releases: an earlier command would leave a rollback that drops an adopted index.

Stores that are absent may have a later list. Their rows then stay as orphaned data or under an older definition, which is why all stores must run, and why the next `ADD COLUMN` still rewrites a table.

## Cost

A heartbeat response carries about 50 bytes per listed table after each change of one, and only the changed definitions; a new leader sends all once. A registration carries all, up to 32 MiB.
Each version of a listed table waits for one more write of meta's position. The partial output of a job that had not finished is orphaned, and needs `delete-orphaned-data`.
23a1ea9f ignores the new fields and entries.

## Tests

The simulation never restores etcd. `TestCopyOfMetaAtEveryJobStepLosesNoData` records etcd at each of about 100 revisions of all job kinds on real processes, and accepts each in memory against four later states.
