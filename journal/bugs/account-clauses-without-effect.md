# Account statements were accepted without their effect

- **Found by** the independent model testers of limits and clients (`grants_accepted_without_effect`).

| Symptom | Cause | Fix |
|---|---|---|
| A host with a netmask never matched, so the login used the `%` account. | Hosts were only patterns. | Networks match, after exact addresses and the longest prefix first. An invalid one gets 1235. |
| A grant on `shop\_main` or `shop%` gave no access. | Database names are compared exactly. | Escapes are removed, and `%` gets 1235. |
| `SHOW GRANTS` omitted a lone `GRANT OPTION`. The tester's guess, that it was not granted, was wrong. | The engine prints it only beside another privilege. | The listing adds it. |
| `DROP ROLE IF EXISTS x@''` kept the role. | The engine takes the empty host literally. | It shares the code of `DROP USER`. |
| A name of any length was accepted. | No check. | 1059 above 64 characters. |
| A login that timed out got no error. | The deadline also ended the write. | 1043. |

- **Tests.** `TestGateway/account_patterns`, `TestSessionsDoNotHarmEachOther/login_timeout`.
- **Cost.** An existing account with a netmask starts to match at the upgrade.
