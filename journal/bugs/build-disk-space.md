# Builds that did not fit, used the reserve, or stayed paused

Found by the independent testers of builds and of checkpoints.

| Reproduction | Symptom | Cause | Fix | Test |
|---|---|---|---|---|
| `space_check_counts_reserve` | An accepted build paused for good. | The check counted the reserve for transactions as available. | It subtracts the reserve, and omits dead stores if three others remain. | `TestEstimateCountsOnlySpaceThatABuildCanUse` |
| `space_check_sums_unequal_disks` | The same, with one large disk. | The check compared sums, although a store holds one replica. | A store counts with at most a third of the required bytes. | The same |
| `concurrent_runs_consume_reserve` | A store fell from a reserve of 256 MiB to 22 MiB. | Each upload was checked against the same free bytes. | The check includes the unwritten bytes of all open files. | `TestConcurrentUploadsLeaveTheReserve` |
| `space_check_ignores_zones` | An accepted build filled one of three zones and paused. | The check let a zone hold any number of replicas. | A zone counts with one replica, or two if there are two zones. | `TestSpaceCheckAccountsForZones` |
| `space_check_ignores_running_builds` | Two accepted builds each waited for the other's space. | Both were checked against the same free bytes. | The check subtracts what accepted builds have yet to write, including those whose plans are not yet stored. | `TestSpaceCheckAccountsForOtherBuilds` |
| By reading | A follower used its reserve. | It refused a segment, the ingest went ahead on a quorum, and replication then copied the file without a check. | Any replica's refusal pauses the build. | `TestIngestIsNotProposedIfAFollowerHasNoSpace` |
| `added_store_does_not_resume_build` | The job stayed paused after a store was added. | Nothing moved replicas off a full store. | The scheduler does (`scheduler/disk_space.go`). | `TestReplicasLeaveAFullStoreAndReturnOnlyToAmpleSpace` |

The proposal for the second row required only room for the index on each store. Runs are placed at random, so they would
fill a store that has just that room before its replica arrives.

Moving only the leaders off a full store would resume the build, but at the cost of that store's reserve. So replicas move, those of the
newest keyspace first, while the store has less than 1.25 times its reserve free. The margin covers a store that is not full but refuses
the next file. Balancing returns replicas only above 1.5 times the reserve, so the two do not undo each other.

**An incomplete first fix.** With the moves alone, the script passed twice, once suspiciously slowly, and then failed in 4 of 9 runs. The full store had
no replica left, but workers still staged files on it from their cached routes. Staging names no range, so its refusal never corrected them. A worker
now looks the range up before it accepts a refusal (`TestIngestFollowsARangeThatHasLeftAFullStore`).

**Cost.** One full store of three now pauses every build and fails an import, where it used to do so only if it led one of their ranges.
No move gives up a zone, so the new store must be in the full store's zone or in a new one.
A build that would fit only after another one has finished is refused, not queued, because the other may stay paused indefinitely.

**Not covered.** The check omits builds that were planned before format version 4, and [at first](run-copies-fill-one-store.md) the second set of runs during a combine.
A build that does not fit for those reasons pauses at the reserve, and resumes when space is added.

The first zone limit refused a build that fits (`shared_disk_zones_refuse_fitting_build`, found by the independent model tester
of these fixes). It applied after the stores had divided a shared file system, so a zone's second store took bytes that were then
discarded. It now limits each store's share. `TestZonesOnOneFileSystemShareItsSpace` shows it.
