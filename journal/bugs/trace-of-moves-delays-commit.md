# The trace of moved rows delayed a commit without a bound

- **Found by** an independent model tester. A regression of [row origins](../row-origins.md), which no release has.
- **Symptom.** A commit of 10,000 rows that as many commits had moved took 1.8 s on loopback, and held its row locks meanwhile.
- **Cause.** The trace made one sequential request for each of those commits.
- **Fix.** The traces of different rows run concurrently, and each follows at most 64 moves. A row with more counts as inserted.
  The same commit takes 0.6 s instead of 1.4 s (measured once each, on 4 cores of a shared host).
- **Cost.** The write of such a row fails if any read row of its table has been deleted or moved. Each later check of the transaction repeats that trace.
- **Test.** `TestTraceOfManyMovesIsBounded`.
