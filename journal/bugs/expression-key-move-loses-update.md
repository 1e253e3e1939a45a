# An update was lost if the value of a unique expression index had moved

- **Found by** an independent model tester: `expression_key_move_loses_update`. A regression of [row origins](../row-origins.md). 23a1ea9f loses it too.
- **Symptom.** Another client stored a read row's unique value under a second, existing primary key. A write by that value overwrote its change.
- **Cause.** The check compared whole columns. The value of an expression or a prefix can stay while its column changes.
- **Fix.** It compares the entries of the unique indexes: see [row identity](../row-origins.md#row-identity).
- **Cost.** None.
- **Test.** The script, two layouts of `TestMovedRows`, and the scenario `moved_unique_values`.
