# `DROP INDEX` of an index without a quorum took 63 s

Found by the model [audit of the promises](../promise-audit.md).

**Cause.** The job tried to resolve the table's staged locks until a timeout of one minute, and only then checked whether the index had lost its quorum.

**Fix.** It checks that every 5 s. It still waits for the snapshots that may have read the index.

**Test.** `TestIndexWithoutQuorumIsDroppedWithoutLoss` now requires less than a minute. The statement takes 33 s there, since the test also kills a gateway, whose reader hold lasts 30 s.
