# A `CHECK` on two nullable `TIMESTAMP` columns could be added only in UTC

**Found by** an independent model tester: `nullable_order_check_needs_utc`. 23a1ea9f, which has no checks of the zone, accepts the statement.

**Symptom.** Under `+02:00`, `ADD CHECK (ends_at IS NULL OR ends_at >= starts_at)` was 1235.

**Cause.** Only a comparison at the root of a `CHECK` was exempt.

**Fix.** If the session's zone never sets its clocks back in the range of `TIMESTAMP`, local times have the order of their instants. A comparison of
`TIMESTAMP` columns then has UTC's value, so `dependsOnZone` skips it at any depth of a new `CHECK`. That covers every offset, and names such as `Asia/Tokyo`.

**Rejected.** The same for `Europe/Berlin`: in the repeated hour the orders differ, and the job could accept a row that MySQL rejects. There the error stays, and names the remedy.

**Test.** `testdata/zoned_definitions.sql` of `TestGateway`.
