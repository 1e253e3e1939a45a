# A replaced disk or an added store let an old copy of meta be confirmed

Found while fixing [the return of presumed-lost stores](returned-stores-confirm-old-meta.md): `replaced_disk_confirms_old_meta`.
`added_stores_outvote_absent_stores` shows a sibling that was found by reading.

**Symptom.** Store 1 and the second disk of store 4 acknowledged a `DROP USER`. Meta was restored from before that. Stores 2 and 3 and the first disk of
store 4 confirmed the copy, and the account logged in.

**Cause.** The voters were computed from the store records, which change without a quorum, even before the history is admitted. Each earlier fix covered one such
change. An exhaustive model of that rule found a violation after one added, replaced, re-zoned or presumed-lost store.

**Invariant.** Every set of stores that can admit a history includes one that refuses it, if the history lacks an acknowledged change. That holds in both directions:
the original must be refused once a copy has acknowledged something. [Removed stores](removed-stores-confirm-old-meta.md) are the exception.

**Fix.** etcd holds the voters and their zones under a key of their own. They follow the records by joint consensus, and only in an admitted history.
That replaces the records' two flags for returns and for losses beside a dead majority.

| Rule | Without it |
|---|---|
| During a change, acknowledgements and admissions need a quorum of both sets, and the change is never abandoned. | A copy from just before the last write and the original have disjoint quorums. |
| A change starts only after a quorum of both sets has synced a new position. | After most stores ran on empty directories by mistake, their first disks would wait for the empty ones. |
| A removed voter counts as having synced, but one remaining voter must have done so. | Nothing could be acknowledged after `range recover`. |
| Without a majority of the voters, all that are not removed must report. | Removing one of the two stores that hold a change would let the others admit a copy without it. |
| `accept-old-meta` takes the voters from the records again. | The copy would wait for disks that were replaced long ago. |

Keeping the second disk's vote until the first disk's return is confirmed would have fixed this script alone.

**Limit.** The voters are first stored when the third store registers. A copy from before that, which can have no table, needs only the stores that it lists.

**Cost.** Two etcd writes and two syncs on every store per change. If most disks are replaced at once, changes wait until the old ones return or are removed.
Restarted meta nodes without a majority need every absent voter removed, where a few sufficed. The status names them.

**Tests.** `TestNoHistoryIsAdmittedWithoutAcknowledgedChange` searches all executions with two membership changes, a copy at any write, and any number of switches between
the two histories. It failed for the previous rule, and for six mutations of the new one. It also passes with `-model-changes=3` (3.2 million states).
`voters_test.go` has the cases of availability.
