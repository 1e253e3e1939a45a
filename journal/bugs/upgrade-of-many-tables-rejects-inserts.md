# Inserts failed after an upgrade of many tables

**Found by** the independent model tester of builds and recovery. After an upgrade from 3bddb47 of 800 or 1,500 one-row tables with a
`UNIQUE` key, 3 of 20 inserts failed with 1712 after 50 s, at a load average of 90 to 210. At about 40, all 1,500 indexes were verified in 28 s and no insert failed.

**Cause.** All pending indexes queued for four slots at once, so one that a write waited for had no priority. A sibling, found by reading:
four large indexes kept their slots until they finished, and every small one waited that long.

**Fix.** At most 32 indexes of unused tables are queued, and an index of a table with a schema lease joins the queue at once.
A verification also goes to the end of the queue after every 5 s.

**Regression.** With turns of 1 s, the independent model tester of this fix saw 128 of 128 inserts fail instead of 50, for tables that took 2 s each.
A verification queued again even after its last response. It no longer does (`TestLastResponseWaitsForNoSlot`), and turns are longer.

**Wrong guess.** A priority seemed to need a new signal from the gateways. A waiting write already holds a schema lease, which the owner can list.

**Cost.** While the queue is full, the owner lists the schema leases five times a second. More than four indexes of over 5 s each now finish
together instead of in groups of four. A write to a table whose own verification takes over 50 s still gets 1712.

**Tests.** `TestTablesInUseAreVerifiedFirst` and `TestLongVerificationSharesItsSlot`. In the tester's script, at a load average of about 130,
all 20 inserts took at most 3 s while the whole verification took 90 s.
