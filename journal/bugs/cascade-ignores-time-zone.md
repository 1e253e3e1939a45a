# A cascade computed a unique virtual column in UTC

**Found by** an independent model tester: `cascade_ignores_time_zone`.

**Symptom.** Under `+05:00`, `ON UPDATE CASCADE` gave two rows the same local day in a unique key.

**Cause.** The [comparison of both zones](stored-expressions-ignore-time-zone.md) belongs to the statement's own assignments. A cascade has none.

**Fix.** Outside UTC, a cascade that changes an input of a `CHECK`, a stored column or a unique part that may depend on the zone is error 1235. `UNIQUE (owner_id, day)` is not affected, because the part `day` does not read `owner_id`.

**Cost.** It also rejects a row whose value is the same in both zones.

**Tests.** The script, and `testdata/zoned_definitions.sql` of `TestGateway`.
