# Migration tools: named locks and isolation levels

## Problem

Indexes are usually added by a migration tool. Most take `GET_LOCK` first, and Django sets `READ COMMITTED`; both were rejected.
Only the designs in bold were built. The others were rejected by argument.

## Named locks

| Option | Consequence |
|---|---|
| One etcd lease per gateway | A release that fails leaves a lock for as long as the gateway lives. |
| A `metakv.Session` per SQL session | It learns of its expiry from etcd, so a partitioned gateway believes in its locks forever. |
| **A lease per SQL session with a local deadline** | The connection closes 9 s after the last successful renewal was sent, and etcd expires the lease after 10 s. A meta outage of 9 s ends running migrations, though not their builds. |

An autocommit statement may run several times. Acquisition counts therefore join the undo log, and a key is deleted only when its statement ends.

## Isolation levels

| Option | Consequence |
|---|---|
| `READ COMMITTED` by moving the start timestamp after comparing the written rows | Unsafe: a unique guard has no value to compare, so two transactions could add one value. |
| A conflict timestamp per key | The fewest conflicts, but it changes the Raft command and the commit rule. |
| **A separate read timestamp** | The commit rule is unchanged. A row that another transaction changes after this one's first write still conflicts. |
| `SERIALIZABLE` by locking the rows that were read | Misses phantoms. |
| By `LOCK TABLES` | Stops all other traffic on the table. |
| By one guard key per table | Built first, and removed: it allowed write skew against writers at other levels, which MySQL blocks. |
| **By repeating the reads at the commit timestamp** | Holds against all levels and costs them nothing. It doubles a writer's reads, and one that scans a busy table may never commit. |

A later read timestamp lets a transaction that is bound to fail see a row in an index twice: under its own value and under the other writer's.
It therefore compares its written rows before it reads an index. The first version compared only the start and the present, and missed
a row that was changed and then restored; the timestamp of the write is now compared too.

## Trials

Measured on local clusters on a shared 32-core machine, with 2,000,000 rows and a row limit that slowed the builds. The tools had their default settings,
received SIGKILL during the build, and ran again through another gateway.

| Trial | Result |
|---|---|
| Active Record 6.1.7 | A concurrent run got `ConcurrentMigrationError`. The run after the kill joined the job and succeeded. |
| golang-migrate 4.20.1 | The next run had the lock within 0.3 s and reported its own dirty flag. After `force -- -1`, `up` joined the job and succeeded. `index verify` passed. |
| The holder's gateway paused | Another gateway had the lock after 9.3 s. The holder's queued `DELETE` did not run when it resumed. |
| The meta quorum paused | The holder's connection was closed. |

Two guesses were wrong. golang-migrate needs more than `GET_LOCK`: it records its version under `SERIALIZABLE`. And a killed client's lock
lasted until its build ended, because the watchdog ignored schema changes; the repeated `CREATE INDEX` then came too late and failed with 1061.
Active Record hid that, since it holds the lock on a second connection.
