# An import just after an upgrade failed with a schema change

- **Found by** a model developer, from a lead of the upgrade tests.
- **Symptom.** Of four imports that started with the first start after an upgrade from 3bddb47, two failed at their end with
  "the schema of d.t0 changed during the import". Their tables stayed empty.
- **Cause.** The automatic verification of each index publishes a table version, and a replacement accepted a newer version only if it differed in its locks.
- **Fix.** It also accepts the removal of a mark that the upgrade has set (`copyUpgradeVerifications`), since the import replaces that index anyway.
  Twelve imports in three upgrades from both releases then succeeded.
- **Not changed.** The marks of an accepted loss still fail a running import, whose keyspaces the loss may have reached. So does a failed verification.
- **Test.** `TestReplacementToleratesOnlyVerificationAfterUpgrade`.
- **Cost.** None.
