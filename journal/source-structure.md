# Splitting the planner and the meta member, and what old formats still cost

## The planner

`query.planner` had 135 methods and all state of a statement, so any phase could call any other. A list of the fields and methods that each method uses gave four groups:

| Owner | Methods | State |
|---|---|---|
| `binder` | 84 | The environment, the references of the current query, open views |
| `planner` | 12 | The bound statement and its table accesses |
| `rowLayout` | 10 | Slots and the properties of their values |
| None: functions of a context | 29 | |

Operators were already types of their own. The 31 plans in `query/testdata` were recorded before the split, and did not change.

Separate packages were not tried. A subquery is an expression that plans itself at its first run, and a table access chooses its key at each run,
so packages would need a second representation of expressions. `binder` remains large; its rules for quotients are the next candidate for a type.

## Offline repair

The repair of a sole survivor's database needed only two paths and a logger of `Member`, but it shares the record format with the serving path.
That format became `meta/recordstore`, and the repair `meta/salvage`, which exports one function. `commitWholeLog` stays in `member`, since it shares `openLog` with every start.

## Staged locks

Only tests created staged locks in the last release. Parallel commits now do, so none of that code was removed.

## Readers of old formats

They are not confined to one migration package. A migration reads old data once, whereas much of this data is never converted:

| Data | Code | Prerequisite of its removal |
|---|---|---|
| Keys of `KEY_ENCODING_V1` | `keycodec/version1*.go`, `scalarv1` | Every write still encodes them. Finalization must rebuild those indexes and rewrite those tables, and a restore must too. |
| Segments of version 2 | `segment/version2.go`, `dataservice/migration.go` | Only wide segments are rewritten. Narrow ones must be too, and before a store serves them. |
| Meta records without checksums | `recordstore`, `salvage` | They are converted at each start, but a repair precedes that. |
| Accounts in one value | `accounts/storage.go`, `accounts/migration.go` | A conversion at finalization. |
| Format 5 | The code marked `Delete with clusterversion.Previous` | A cluster writes it until finalization. |

The readers cannot leave the live paths before those conversions exist. One package could not hold them all either: `keycodec` would import it, and must not depend on the SQL engine, as `scalarv1` does.
The segment reader and `layoutMigration` also use unexported state of `segment.Reader` and `dataservice.Service`. A directory of several packages would be possible, and was not tried.

Smaller readers are a branch or a field each: `markIndexesOfEarlierFormat` in `catalog`, `migrateDirectory` in `node`, `decodeIdentity` in `member`, `initialKeyspaces` in `meta`, and `Subtask.output_parts`.

## Unreachable code

`deadcode -test -tags gms_pure_go,faultinject ./...` finds nothing. Without `-test` it finds test support and `bulkload.Load.AnnotateError`, which two tests call.
