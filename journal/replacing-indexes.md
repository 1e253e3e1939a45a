# Replacing an index in one statement

## Problem

`ALTER TABLE t DROP INDEX a, ADD INDEX a (...)` was error 1235. Two statements leave queries without an index, or the table without its constraint, for a whole build.

## Design

A build lists its `replaced_indexes`. The version that makes its indexes public moves those to `write_only`, and the same etcd transaction queues the job that removes them. Before that version, a failure or a cancel is an ordinary rollback.

| Question | Chosen | Rejected |
|---|---|---|
| The new index's name during the build | Its own. A lookup by name prefers the public index. | A temporary name would appear in errors and in `job show`, and a repeated statement would not find its job. |
| Who removes the old index | A drop job | Further steps of the build would separate "public" from "done", on which G5 rests. A drop that the gateway submits afterwards is lost with the gateway. |
| The old index is dropped or renamed meanwhile | The build rolls back. | Publishing would match neither order of the two statements. |

## Snapshots that have neither index

A transaction that starts before the switch and first uses the table after it gets a version without the old index, at a timestamp before the new one. On a busy large table, each such transaction would scan the table.

The new index is complete before it is public. The owner therefore takes a timestamp after the seal and the validation, waits until no gateway reports an older snapshot, and publishes that timestamp as the index's `public_timestamp`.
Gateways report once per second, so this adds about a second to a replacement. The wait ends after 5 s, since a dump must not stop it; an older transaction then gets right answers from another key.

## Tests

`replace_index.sql` and `replace_index_test.go` in `internal/gateway`. The simulation's `index_changes_under_faults` crashes owners and cancels jobs, and requires that a failed job leaves the indexes unchanged.
