# Admitted limits of security and memory

A model's reading of the journal and the manual at 23a1ea9f listed these, without reproducing them.

| Claim | Result |
|---|---|
| `recover-meta` can revert an account's record, and so restore access. | It does revert it, but the stores then refuse the survivor, and `accept-old-meta` locks the user. `damaged_account_record_restores_access` shows that for a `DROP USER`. |
| S3 requests continue anonymously after a provider's error. | [Fixed](s3-write-without-credentials.md). |
| The session of a dropped account gets the grants of a new account of that name. | MySQL 8.4 does the same, for grants on a table and on a database (run on a local server). |
| Default accounts store unsalted hashes. | True, and not changed. With a salted hash, clients that know only the native plugin cannot log in, and others need TLS ([measurements](../authentication.md)). `IDENTIFIED WITH caching_sha2_password` stores only a salted hash. |
| All roles are always active. | True, and not changed. It is MySQL's `activate_all_roles_on_login`, and gives no privilege that was not granted. |
| A gateway may take twice its limit, which by default is all memory of a host of up to 8 GiB. | True: one account's statement reached 2.07 times a limit of 512 MiB (measured). The default is now 40% of the memory. Below 10 GiB, that costs up to a fifth of the memory for statements, and of the default connections. `TestPeakOfDefaultHeapFitsInMemory` checks only the arithmetic; no cgroup was tried. |
