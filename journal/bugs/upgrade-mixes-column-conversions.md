# A rewrite during an upgrade published an index with deleted rows

**Found by** an independent model tester: `upgrade_mixes_column_conversions`. An [earlier fix](type-changes-store-other-values.md) caused it; no release has it.

**Symptom.** `MODIFY` from `DOUBLE(10,2)` to `VARCHAR` beside deletions, with a gateway of 23a1ea9f or across the upgrade, left 730 rows and 984 entries.

**Cause.** That fix changed conversions without a version. A worker and a gateway computed different keys for one row, so the gateway's tombstone missed the scanned entry.

**Fix.** The rules belong to the change: `TableChange.has_current_rules` is set only from cluster version 7 on, and without it every node computes what 23a1ea9f does.
That covers the rules that only decide whether a row converts, because a gateway writes no tombstone for a row that it cannot convert.

**Safety.** The field is written with the change and never modified. It is set only when no node of format 6 remains, and such a node ignores nothing while it is unset. So all nodes apply one function to each row.
The simulation has no conversion of types and no second release, so the test uses real processes.

**Cost.** Until the upgrade is finalized, a new gateway refuses a change that `DependsOnRules`. A job that 23a1ea9f has planned ends with that release's values.

**Tests.** The script, `unfinalized_upgrade_converts_as_released` and `TestConversionsFollowRulesOfChange`.
