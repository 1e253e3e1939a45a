# Existing definitions were rejected as new ones

**Found by** the independent model tester of the SQL fixes. After an upgrade, a `CHECK` with `PI()` failed `CREATE TABLE ... LIKE` and the restore of a `--skip-tz-utc` dump. A default with a computed zero `YEAR` failed `INSERT`.

**Cause.** `checkDefinitionValues` exempted only a dump that saves the time zone, and the rejection of that `YEAR` did not exempt a default.

**Fix.** The `sql_mode` of a dump suffices, the round trip of `SHOW CREATE TABLE` is exempt, and the default stores `0`, as in MySQL.

**Test.** `TestGateway/definition_values`.

**Not fixed.** A `--compact` dump has no header, so it cannot be told from a new definition. Its restore must set that mode.
