# Rows of an old disk violate a later `ALTER TABLE`

Found by an independent model tester: `old_disk_wraps_narrowed_value` and `old_disk_violates_later_definition`.

**Symptom.** Rows were deleted, a column was narrowed or made `NOT NULL`, and `accept-old-disk` brought the rows back. 5000000000 read as 705032704, nothing named the rows, and a backup with a NULL in an indexed `NOT NULL` column did not restore.

**Cause.** Such a change validates the rows once and keeps their keyspace. The decoder truncated an integer to its column's type. An index has no encoding for that NULL, so its build failed, and its verification was repeated for ever.

**Fix.** An integer that exceeds its type is an error. Every accepted loss requests a verification of all rows (`jobs/rowverify`), whose result `cluster status` shows.
The verification of an index counts a row without a valid entry as a mismatch. A restore gives such a row a placeholder entry, only in a table with an unverified index, which stays unverified.

| Rejected | Why |
|---|---|
| Deleting or converting the rows | Only their owner knows the right value, and the accepted loss may have left them as the last copy. |
| Relaxing the definition | It changes what applications may write, and a nullable key needs a rebuild. |
| A job kind | It needs a cluster version, and an accepted loss must work before finalization. No statement depends on the result, so a record per table suffices. |
| Only the tables that were altered since the copy | A lost transaction also leaves orphans, and `range recover` has no list of definitions. |

**Argument.** The request is written before the loss is accepted, like the marks of the indexes. A slice that passes before the acceptance has read ranges with a quorum, which lose nothing.
Writes enforce the definition, so a row that is valid once stays so, and slices need no common snapshot. A child and its parent are read at one timestamp, and never through an unverified index.

**Cost.** One core of one worker reads every table once, at the priority of a build. A foreign key adds a pass over its columns. The time on a large cluster was not measured.

**Tests.** The scripts, and `TestRowValidatorNamesOnlyValuesOfWiderType`. The simulation does not run the verification.
