# A string that a view computed from a number had its creator's collation

**Found by** an independent model tester, as a lead: `view_keeps_creator_collation`.

**Symptom.** In a view that was created under `utf8mb4_bin`, `HEX(id) = 'a'` was false for a reader with the default collation. In MySQL it is true.

**Cause.** `BindInView` applied the creator's collation to the whole query. Of 20 expressions in MySQL 8.4.2 (measured), literals had the creator's, strings made from numbers and dates the reader's,
and `CAST(... AS CHAR)` the default collation of the creator's character set.

**Fix.** `mergeDerivations` and the cast follow that. `information_schema` still describes a view under its creator's collation, as MySQL does.

**Not copied.** MySQL fails with 1267 to read `WHERE HEX(id) = 'a'` if neither collation is binary, so a view from MariaDB's client is unreadable for a driver. Existing views would have broken, so the creator's collation decides such a conflict.

**Wrong guess.** That ten places would need both collations. Two do.

**Tests.** The script, and `testdata/view_collations.sql` of `TestGateway`.
