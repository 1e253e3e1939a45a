# A restore of large definitions never ended

Found by an independent model tester: `restore_of_large_definitions_never_ends`.

**Cause.** A batch of tables counted as full only from 1 MiB on, so one of 0.9 MB took another of 7.7 MB and exceeded meta's limit of 8 MiB. The first batch had made the job irreversible, so it repeated that transaction forever.

**Fix.** A definition above 1 MiB starts its own batch. A job that hangs in this way continues after the upgrade.
Before the first batch, the job also checks that every definition fits beside its own record, and otherwise rolls back and names the table. That refuses one within about 32 KiB of the limit.
