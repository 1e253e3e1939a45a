# A backup omitted a table that accept-old-meta had kept

A lead of an independent model tester, shown by `backup_omits_kept_table_copy`.

**Cause.** An earlier fix omitted every table named `_rangefill_copy_...`, as the internal table of a running `CREATE TABLE ... SELECT`. `accept-old-meta` keeps the rows of a finished statement under that name.

**Fix.** A backup omits such a table only if its name is still claimed, or if it has lost the name since the snapshot. The claim is read first, and is deleted last.

**Limit.** A kept table that is renamed in the few milliseconds after the snapshot is missing from that backup.
