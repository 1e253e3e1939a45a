# `accept-old-disk` took a store of 23a1ea9f for complete

Found by an independent model tester: `old_disk_trusts_previous_release_store`. [The shortcut for complete tables](old-disk-with-foreign-key-is-never-accepted.md) caused it.

**Symptom.** In a mixed cluster, a rewritten table of 3,000 rows kept its name and had none.

**Cause.** Meta took the absence of a range from a store's list of unsealed ranges for a seal. 23a1ea9f sends no such list.

**Fix.** The shortcut first got a gate of cluster version 7, and was then deleted for another reason. The table is always renamed.

**A sibling.** [`range recover`](accepted-loss-deletes-rewritten-rows.md) uses the same list. It now changes nothing while a survivor runs an earlier release, and asks for its upgrade.

**Tests.** The script, and `range_recover_trusts_previous_release_store`. The simulation accepts no loss.
