# An import outlived an accepted loss

**Found by** the independent model tester of the recovery commands: `import_succeeds_without_lost_rows` and `range_recover_waits_for_blocked_import`.

**Symptom.** An import that ran across `range recover` reported 1,500,000 rows, and the table had 512,590. If the import had already taken its indexed table offline, `range recover` never ended. The second was a regression of the marking of indexes.

**Cause.** Nothing told an import that acknowledged ingests were lost. The marking skipped tables without indexes, so no new version fenced it. On an offline table the marking waited for the import, whose check for rows waited for the recovery.

**Fix.** Every command that accepts a loss first revokes the etcd lease of each bulk load. That removes the records of the load's keyspaces, which its publication requires, and lets the marking bring an offline table back. A load that begins later creates its ranges without the dead stores. The import's error names the revocation.

An index build needs no revocation: the marking includes indexes that are being built, and the mark remains after their publication, until a verification.

**Rejected.** A new version of every table would miss a load that creates its table, and would not end the deadlock. A count of the sealed rows would still leave a gap before the publication.

**Test.** `TestRangeRecoveryRevokesRunningBulkLoad` (cmd/rangefill).

**Cost.** An import that lost nothing must be repeated too.
