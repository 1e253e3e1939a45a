# `remove-node` acted on outdated evidence

## A former member's descriptor

**Found by** the independent model tester of the operator's tools: `stale_directory_permits_removal`.

**Symptom.** A range moved to stores 4 to 6 while store 1 was down. After a restart without those three, the status showed no problem, and
`remove-node` gave up all of them, and with them the table.

**Cause.** The new directory knew the range only from store 1, whose descriptor listed live stores.

| Fix | Test |
|---|---|
| A replica that learns of its removal reports the descriptor that proves it. | `TestDestroyedFormerMemberCorrectsItsReport` |
| A leaderless replica reports the members that answer with a tombstone, and the status does not count them. | `TestFormerMemberReportsRemovedVoter` |
| The command refuses if [tombstones](range-recover-ignores-former-member.md) disprove a descriptor's quorum for 10 s. | `TestDeadStoreIsNotRemovedWhileDirectoryIsStale` |
| A store that has not reported to this meta leader is not removed while any range lacks a quorum. | `TestUnreportedStoreMayHoldAnyRangeWithoutQuorum` |

## A fault between the check and the removal

**Found by** reading.

**Symptom.** A removal could lose a write, with no warning and with all indexes in use.

**Cause.** The request that drained a store also gave it up if it died meanwhile. And "no replica waits for it" ceases to hold when a peer loses power.

**Fix.** The command drains with check-only requests. Before it gives up a dead store, each live one confirms that it shares no range with it,
or has [fenced](../restart-proofs.md) it and does not wait for it. A power loss does not undo a fence. Without all confirmations in 15 s, the command prints
the warning about partial transactions and marks the indexes.

**Tests.** `TestRemovalPreparesLossOfStoreThatDiesAfterCheck` and `TestPeerRemovalIsLosslessOnlyIfFencedAndNotAwaited`.

**Cost.** The removal of a dead store takes about 1 s more, and lists all ranges. If the command cannot reach a live store, or the dead one
still exchanges messages with its peers, all indexes are verified again.
