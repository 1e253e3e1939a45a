# Exemptions from the time zone checks accepted wrong rows

**Found by** an independent model tester: `shifted_unique_key_replaces_other_row` and `added_definition_is_computed_in_utc`. 52fe736f added the exemptions; 23a1ea9f, which has no checks, is equally wrong.

**Symptom.** Outside UTC, a key on `COALESCE(timestamp, datetime)` accepted a duplicate, and `REPLACE` deleted an unrelated row. `ALTER TABLE` added a stored column or a unique key with the values of UTC.

**Cause.** A write accepted any key value that differed by the zone's offset, although other rows of the key did not shift. `ALTER TABLE` took a definition for an existing one if any had its expression, and took a `DATE` column over `COALESCE(timestamp, constant)` for an instant.

**Fix.** The exemption depends on the form, not on the value: `COALESCE` or `IFNULL` of a `TIMESTAMP` column and a constant, as an expression or as a virtual `TIMESTAMP` or `DATETIME`. A write still gets 1235 if the row equals the constant in one zone only. A definition exists only if its columns have the same origins, its generated inputs the same types and expressions, and its index or constraint the same name and parts. A comparison of two columns is exempt only as a `CHECK`.

**Rejected.** Comparing names, as before 52fe736f: that rejects a renamed column, and accepts an index that is dropped and added with other parts.

**Limit.** The job that adds an exempt key or `CHECK` validates in UTC. Its result can differ from MySQL's for an existing row that equals the constant in one zone, or that is in a repeated hour. It changes no row.

**Test.** The scripts, and `testdata/zoned_definitions.sql` of `TestGateway`. `session_zones.sql` again reads, in UTC, the index entries of an insert outside UTC.

**Cost.** Outside UTC, writes under other shifting keys get 1235, and an exempt key is evaluated twice more for each row.
