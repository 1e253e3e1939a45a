# `ADD COLUMN` stored another default before `finalize-upgrade`

**Found by** an independent model tester: `added_default_passes_version_gate`.

**Symptom.** The existing rows got 0.214285714 for `DEFAULT (ROUND(price / 7, 9))`, and new ones 0.214286.

**Cause.** The gate of [the earlier fix](added-default-differs-for-existing-rows.md) ran before the change was marked as a rewrite, when the list of computed columns has no default.

**Fix.** `DependsOnRules` compiles the defaults itself, so the statement is refused until the finalization.

**Tests.** The script.
