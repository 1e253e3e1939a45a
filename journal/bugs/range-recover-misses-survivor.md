# `range recover` failed although a survivor had every row

**Found by** the independent model testers of the operator's tools and of the documented limits.

| Reproduction | Symptom | Cause |
|---|---|---|
| `range_recover_ignores_survivor` | "Recovered 0 ranges", and advice to drop the table | The directory discards a replica of which any part is superseded, and the command read only the directory. |
| `range_recover_fails_after_many_missed_splits` | `range_not_found` for 300 ranges, after the stores were given up | The survivor was told of at most 256 following ranges. |
| `range_recover_fails_after_missed_merge` | The same for a few ranges | A frozen neighbour was absorbed only if the range still covered it, which a later split ends. |

**Fix.** The command asks the stores what they hold (`ListReplicas`).

- In a hole of the directory, the replica or retained span with the highest epoch prevails, clipped at newer ranges. It gets a new range id unless a replica starts there, and an epoch far above its own, since gateways may have cached epochs that no survivor knows. Every live store must answer and every dead one must be named.
- The following ranges extend as far as a survivor has their keys in older replicas.
- A frozen neighbour is absorbed whenever a newer range with another id has its first key.
- The first failure of a round is reported; the later ones are usually its consequences.

**Tests.** `survey_test.go` (operator/admin) and `TestSurvivorRepeatsMergeAndLaterSplit` (store/replica).

A survivor whose own descriptor has a quorum of remaining stores [was covered later](range-recover-ignores-former-member.md).
