# Removed stores confirm an old copy of meta

The remainder of [the confirmation by absent stores](absent-stores-accept-old-meta.md), found by reading: `removed_stores_confirm_old_meta`. Open.

**Symptom.** `range recover` gives up two of three stores, and a database is dropped. Meta is restored from before that, and the two stores start again
while the third is down. They confirm the copy, which lists the database. The third store refuses the copy once it starts.

**Why it cannot be fixed.** The disks of the copy and of the two stores are the same as if the third store had died when the copy was taken. That cluster must serve
without an operator, and the operator must be able to give up stores that cannot be reached. Only a record outside the cluster could separate the two cases.

For the same reason a removal does not wait for a majority, which may need further removals. If it leaves none running, the other absent stores can confirm a copy without it.

**Mitigation.** A removed store that starts once under the current meta nodes sets its data aside, and then confirms nothing.
