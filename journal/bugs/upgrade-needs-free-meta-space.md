# The upgrade filled the disks of meta nodes

Found by the independent model tester of [meta's record checksums](running-meta-serves-damage.md), which had caused it: `upgrade_needs_free_meta_space`.

**Symptom.** With a database of 98 MiB and 32 MiB free, the first start failed. With enough space the file grew to 143 to 166 MiB.

**Cause.** The checksums were added in transactions of up to 10,000 records of any size, and bbolt copies each changed page.

**Fix.** The rewrite commits after each MiB or 500 records, so it reuses the freed pages. The script's three files kept their sizes of 98 to 100 MiB.

**Cost.** One commit per batch, once. Such a node was ready after 3.3 s.

**Test.** `TestUpgradeReusesSpaceOfOldRecords`.
