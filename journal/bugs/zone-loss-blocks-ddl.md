# The loss of one zone blocked schema changes

Found by the independent model tester of meta's fixes: `zone_loss_blocks_ddl`, a regression of [the wait for a majority](absent-stores-accept-old-meta.md).

**Symptom.** Four stores in three zones lost the zone with two. Every range had its quorum, but no schema or account change returned. An import
published its rows and then waited, ignoring `SIGINT`.

**Cause.** Both the acknowledgement and the admission of a history required more than half of the stores, whatever their zones.

**Fix.** Half of the votes acknowledge, which still intersects the majority that admits. If one of three or more zones has half of the stores or more,
they share half a vote less than the others have together, on both sides. An import also waits before its publication, where it can be interrupted.

A majority of the zones, each by a majority of its stores, lost: four of six stores in three equal zones could then fail to admit a history.

**Cost.** Beside such a zone, the other zones admit a history although they have fewer stores. A change of zones changes the votes, as an added store does.

**Tests.** `TestLossOfOneZoneLeavesMajority`, `TestAbsentStoresCannotAdmitHistoryWithoutAcknowledgedChange`. The import's earlier wait has no Go test.
