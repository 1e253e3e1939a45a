# A second `accept-old-disk` advised the drop of an intact table

- **Found by** an independent model tester: `second_acceptance_names_intact_table`. A regression of [the fix for a lost response](old-disk-acceptance-loses-response.md), which no release has.
- **Symptom.** Within a minute, an operator accepted a copy from before a rewrite, and then one from after it. The second command named the table as orphaned too.
- **Cause.** `admitOldDisk` merged the earlier result for the same store name, whatever the disk.
- **Fix.** It merges only for the same disk sequence, which does not advance while a store is refused. The admission is unchanged.
- **Test.** The script.
