# `accept-old-disk` failed after a lost response

Found by `old_disk_acceptance_waits_and_omits_tables`, which failed once on a busy machine. `old_disk_acceptance_loses_response` has the same symptom.

**Symptom.** The command had renamed the tables, but exited with 1 and named neither those nor the one whose rows it had orphaned.

**Cause.** The request is repeated after 10 s, and fails once its store is no longer refused. It waits for a schema lease, and meta's log showed the admission after 8.2 to 9.8 s, so the response can be late without a fault.
The message of the first failure was not kept, so that cause is inferred.

**Fix.** For a minute, the leader answers a repeated request with the earlier result. If the store is still refused for [the same disk](second-acceptance-names-intact-table.md), it admits the disk again as before, and adds the tables that were orphaned the first time.
The admission itself is unchanged.

**Tried.** A pause of the command did not reproduce it, since the response was read before the timeout fired. A longer timeout would not have covered a lost response.

**Limit.** A new leader has no such result, so the command then fails, and must be repeated for the other stores.

**Test.** The script.
