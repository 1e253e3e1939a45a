# A compaction stopped two damaged stores

**Found by** a model developer who followed the documented remedy for [two damaged stores](damaged-databases-need-operator.md).

**Symptom.** Two of three stores had damaged blocks, as in `damage_repair_stops_both_stores`. Within 5 s of a `DROP TABLE` of the affected table, both exited,
and did so again after each of three restarts. An intact table had no quorum. Updates of that intact table alone ended both stores too.

**Cause.** Every read of the damage ended the process. Pebble's compactions, including those of `reclaimSpace`, also read deleted data, and recur after a restart.

**Fix.** Such a compaction only fails, after a delay of 1 s, and keeps its inputs. Any other read still ends the process.
Pebble's event does not identify the reader, so the handler looks for the compaction in its stack.

After the fix, no store exited in 90 s of those updates, or after the drop. With one store's directory then moved aside, the other retired,
and all replicas were equal within a minute. In 3,000 databases with damage at a random offset, all 2,986 compactions that met it failed, and no later read had a wrong result.

| Built and discarded | Result, in one run each |
|---|---|
| Suspending all compactions of a damaged store, with the moves that separate such stores | Both scripts of [those moves](damage-repair-stops-both-stores.md) passed, but three stores offer no target. A store that waits hours for its peers' scrub would compact nothing. It also replaces the compaction scheduler of healthy stores, and a move still trusts an unscrubbed sender. |
| Excising dropped tables on a damaged store | That freed 4 MB more, but both stores were still damaged after 80 s. |

**Cost.** Until it is replaced, the store [reclaims almost no space](failed-compaction-retains-all-space.md), and reads get slower.

**Test.** `TestCompactionOfDamagedTableFailsWithoutExit` fails without the fix, and would if Pebble renamed that function. Its child process must exit at a read of the damage.
