# Generated columns, `CHECK` and unique expressions ignored the session's zone

**Found by** an independent model tester: `stored_expression_ignores_time_zone`.

**Symptom.** Under `+09:00`, `DATE(ts)` and a column generated from it differed, a `CHECK` on the hour admitted the wrong rows, and `INSERT IGNORE` dropped a row of another day.

**Cause.** These expressions are computed in UTC, so that index builds, verification and dumps do not depend on a session.

**Fix.** A query computes a virtual column in its zone. A write evaluates each such `CHECK`, stored column and unique part in both zones: a locally false `CHECK` is 3819, and any other difference 1235. `ALTER TABLE` and `CREATE INDEX` add one only in UTC.

**Rejected.** Storing the session's value, as MySQL does: a key would then differ from its verification, and a dump, which restores in UTC, would fail its own `CHECK`. Rejecting every write outside UTC: `CHECK (a < b)` and `IF(deleted_at IS NULL, 1, NULL)` are common, and have one value in both zones.

**What failed.** An independent model tester found that the first fix rejected every deletion under a key on `COALESCE(deleted_at, constant)` (`zoned_unique_key_rejects_soft_delete`), and that an upsert still read a virtual column in UTC (`upsert_reads_virtual_column_in_utc`). An upsert now computes both of its rows again. The first exemption for keys was too wide (zone-exemptions-accept-wrong-rows.md).

**Not repaired.** Rows that 23a1ea9f wrote outside UTC keep the values of UTC. Nothing records the writer's zone.

**Test.** The script, and `testdata/zoned_definitions.sql` of `TestGateway`.

**Cost.** Outside UTC, such writes evaluate the expression twice more and may fail, and a key on such a virtual column is not used.
