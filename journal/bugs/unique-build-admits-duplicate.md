# A unique build admits a duplicate, and then rolls back

**Found by** the independent tester of builds: `unique_build_admits_plain_duplicate`. **Not changed: it is the documented rule.**

**Symptom.** During the scan, an `INSERT` of a value that an unchanged row has succeeds, and the build fails with 1062. The manual said that
the `INSERT` would fail. No row is lost, and no wrong index becomes public.

**Cause.** A write searches the new index, which lacks the old rows until they are ingested.

**Why there is no fix.** Before the scan has read a row, nothing but the table knows its value. A write could therefore be rejected only in these ways:

| Option | Consequence |
|---|---|
| Scan the table for each write | Every write costs as much as the build's scan. |
| Delay each write until the ingest has finished | The table takes no writes during the build. |
| Undo the write once the merge finds the duplicate | An acknowledged write is lost. |

Each breaks a more important promise. MySQL's online build also accepts such a write and then fails. The manual now states the actual rule.

**Checked again.** Two tables that differ only in a row that nobody has read need opposite answers to the same `INSERT`, so any correct
answer follows a read of all unscanned rows. Searching the runs, or filters of them, covers only the scanned rows, and the script's duplicate is
the last row. A scan that all waiting writes share is the second option. No further option was found.

**Against G8.** The write commits as it would without the build, so no transaction fails, and the build ends by the full rollback of G5. Delaying the write, the only
correct alternative, would break G8's promise that a build blocks nobody. `docs/sql.md` states the rule, and the README no longer lists it as a bug.
