# Returned stores confirmed an old copy of meta

Found by the independent model tester of recovery: `returned_stores_confirm_old_meta`. With three stores, a regression of
[the acknowledgement by half of the votes](zone-loss-blocks-ddl.md).

**Symptom.** Store 3 was presumed lost and store 2 was down, so store 1 alone acknowledged a `DROP USER`. Meta was restored from before that.
Stores 2 and 3 confirmed the copy, and the account logged in.

**Cause.** A returned store voted in the admission of a history at once. [Only the acknowledgement](minority-confirms-old-meta.md) waited for the previous voters.

**Fix.** The admission needs a majority both with and without the stores whose return is unconfirmed, unless no other store is left. The status names those stores.

**Cost.** In that state, meta nodes that have all restarted on their current data also wait for store 1, or for its `cluster remove-node`, and no SQL is served.
Stores 2 and 3 cannot distinguish the two cases.

**Test.** `TestReturnedStoresCannotAdmitHistoryWithoutAcknowledgedChange`.

The independent model tester of the recovery fixes reproduced [the cost in availability](returned-store-cannot-confirm-meta.md). [Stored voters](replaced-disk-confirms-old-meta.md) have since replaced this fix.
