# A failed AWS profile made writes anonymous

A model's reading of the code had noted the anonymous requests. `TestFailedProfileWritesNothingAndProvesNoAbsence` shows two effects on a local server.

- A bucket that lets anyone write accepted a backup's files, with their password hashes, as objects without an owner.
- A server that answers 404 instead of 403 made an existing file look absent, which rolls a job back.

**Cause.** The library's chain of providers drops a provider's error, and sends the request unsigned.

**Fix.** While the profile fails, the transport sends no unsigned write or deletion, and takes no 404 for an answer. Both are `ErrUnavailable`, so the job waits.
A worker that never had credentials remains anonymous.

That a profile runs its `credential_process` is no bug: the operator writes that file, and AWS's own clients do the same.
