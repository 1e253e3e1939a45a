# `ADD COLUMN` gave existing rows another default than new ones

**Found by** an independent model tester: `added_default_differs_for_existing_rows`.

**Symptom.** With `DEFAULT (ROUND(price, 4))` in a string column, existing rows got `1.5000` and new ones `1.50`. `PI()` and `[[:punct:]]` differed too.

**Cause.** The job bound the default as a `CHECK` or an index is bound. Two earlier fixes had each handled one difference, by a truncation and by an error.

**Fix.** Under the conversion rules of cluster version 7, the job binds the default as an `INSERT` does. Both earlier fixes are deleted.

**Cost.** Before `finalize-upgrade`, a default that reads the row is refused if it may differ between the two.

**Tests.** The script, and `testdata/rounded_quotients.sql` of `TestGateway`.
