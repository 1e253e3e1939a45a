# Rows of an old disk violate a later `ALTER TABLE`

Found by an independent model tester: `old_disk_violates_later_definition`. It is open in part.

**Symptom.** Rows were deleted, a column was narrowed or made `NOT NULL`, and `accept-old-disk` brought the rows back. 5000000000 read as 705032704, and a backup with a NULL in an indexed `NOT NULL` column did not restore.

**Cause.** Such a change validates the rows once and keeps their keyspace. The decoder truncated an integer to its column's type.

**Fix.** An integer that exceeds its type is now an error that names the value, and a widening makes it readable. `accept-old-disk` names the tables that were altered after the copy.

**Open.** The rows can still violate `NOT NULL`, a `CHECK`, a length or a foreign key, as a transaction can remain in part after an accepted loss, and a restore still fails on such a NULL in a key.
Validating the tables again needs a job kind without a change, and was not built.

**Test.** `old_disk_wraps_narrowed_value`.
