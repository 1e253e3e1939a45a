# One function checks every publication

## Problem

Five paths published table versions, and each chose its own checks. A switch ignored table locks, and a rename ignored constraint names.
Six functions each listed the fields of `pb.Table` that matter to them, and the lists had diverged.

## Decision

`addVersions` checks locks, references and the names of foreign keys. Only a repair is exempt, because a recovery and a restore must not be refused.
Callers still wait for a lock beforehand, since a refusal during a pause delays statements. `classByFieldName` gives each field one class, and a test fails for a field without one.

| Option | Why it lost |
|---|---|
| `LOCK TABLES` waits for a running job, as in MySQL | A dump would wait for hours, and a lock can still precede the job's first version. |
| A new field for the submitter's lock | A job from an older gateway would lack it, and wait forever for its own session. The target is a copy of the version that the statement read, so it already has that lock. |

The first version of `copyFields` aliased its source, so a switch could erase the marks of the previous version. Ignoring `retention_seconds` in `HasDefinition` also let an import or `TRUNCATE`
undo a concurrent `backup retain`, until the replacement took that field from the current version. Reading the change again found both.

## Safety

A lock is part of the table's version, and each publication is conditional on the version that it replaces. So a definition is replaced only if that very version has no lock of another session.
A lock is granted only in a version of its own, which either precedes the switch and fails its condition, or follows it and has the new definition. No clock is involved.
A repeated or delayed commit fails the same condition. A dead holder's lock is revoked and removed as before, and only then does the switch proceed.
The submitter's lock is a `WRITE` lock, whose id is an etcd lease that no other session gets, and its session runs nothing until the job ends or is cancelled.

A drop is conditional on the names and versions of the table's children. It passes only if each has started its own irrevocable drop, or starts it in the same transaction.
A concurrent rename therefore finds the child gone, or changes its version and fails the parent's drop.

The simulation runs neither `LOCK TABLES` nor drops of related tables. `TestSwitchRespectsTableLocks`, `TestDropSparesParentOfRenamedChild` and `TestOperationPairs` direct those interleavings.
