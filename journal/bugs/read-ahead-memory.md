# Rows that a statement reads ahead

Covers `row_lookup_batches_hold_memory`, which the independent tester of limits found: 40 clients that left 1,000 rows of 30 KB unread took a gateway
with a limit of 256 MiB to 978 MiB, and the watchdog then failed other sessions' statements.

**Cause.** Every batch was limited in rows and not charged: the 1,024 lookups of a reader, the lookups and first pages of a join, the
duplicates of an upsert, the check of an insert's primary keys, and the 32 concurrent scans of a list.

**Fix.** A `Get` carries `max_bytes`, its range's share of 4 MiB. If a store refuses, the gateway asks for the first quarter of the keys, down to one.
A reader sizes its next batch for 1 MiB, the size of a scan's page. Concurrent scans and searches stop being started or kept at the same sizes.
Readers and joins charge what they hold to the statement.

**Rejected.** Sizing a batch only by the previous one bounds nothing when large rows follow small ones, or when a `LIMIT` sets the first size.
Charging alone would fail the statement after the memory has been allocated.

**Cost.** Rows above 1 KB take more round trips, and a refused batch is read in part twice. The request has a new field.

**Remaining.** The first pages of up to 64 concurrent scans, each 1 MiB and one row, exist before they are counted or dropped.

**Test.** `TestReadAheadIsBoundedInBytes` measured 23 to 40 MB outside the budget without the fix.
