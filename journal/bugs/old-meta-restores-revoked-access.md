# `accept-old-meta` restored revoked access

**Problem.** Accounts exist only in meta. After the command, a dropped user, a revoked role and a replaced password all worked again from the moment that a gateway served. The command printed a warning, but the operator could repeat the statements only through a gateway, and thus only after that moment.

| Option | Result |
|---|---|
| Stores keep a copy of the accounts, as they do of replaced tables | Not built. It puts password hashes on every store, and megabytes into heartbeats. |
| Stores keep the revision of the last account change, and users are locked only if the copy is older | Not built. A change is on a majority of the stores, but the command runs with any stores that are up, so an equal revision proves nothing. It also misses a record that `recover-meta` has reverted. |
| Drop all users | Loses the passwords and grants that are still right. |
| **Lock all users but `root`** | Chosen. It needs no evidence. Applications wait for the operator, who is already at work. |

**Why it is safe.** No gateway can read a refused copy, and the locks commit before the acceptance. After a crash between the two, the copy is still refused, and the command repeats. Gateways restart at an acceptance, so no session outlives it. A later copy has the locks, and an earlier one is refused again. `root` is not stored in meta. 3983302 refuses a locked user too, so this needs no cluster version, but only the new binary locks and unlocks.

Roles are stored as locked users without a password. An attribute therefore marks the users that the command has locked, and `ACCOUNT UNLOCK` refuses all others. Otherwise a script that unlocks every locked account would open each role to anyone.

**Also fixed.** A change was conditional on the accounts' main key having the newest revision of any shard. If `recover-meta` has dropped that key or reverted it, that never holds, and account statements retried for ever. The condition now uses the key's own revision.

**Tests.** `TestAcceptedOldMetaRestoresNoRevokedAccess`, and `lost_main_key` in `TestAccountStorage`.
