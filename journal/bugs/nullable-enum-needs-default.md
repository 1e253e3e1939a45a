# A nullable `ENUM` rejected an `INSERT` after `DROP DEFAULT`

**Found by** an independent model tester, before any release: `nullable_enum_without_default_rejects_insert`.

**Symptom.** Error 1364 for a row that MySQL accepts.

**Cause.** The new rule for a nullable column without a default preceded MySQL's exception for `ENUM`.

**Fix.** The rule excludes that type.

**Test.** The script.

**Cost.** None.
