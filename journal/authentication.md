# Authentication plugins

**Problem.** MySQL 9's client library has no built-in `mysql_native_password`, and could log in to no account of 3983302. Default accounts made it switch to that plugin (error 2059). Accounts with `caching_sha2_password` refused the right password (1045): the library answers a greeting for another plugin with an empty scramble, which the gateway took for an empty password. Other clients know only the native plugin, and must keep working with new accounts too.

**Decision.** The client chooses the plugin, and the account accepts it if its stored hash can verify it. An empty first response is followed by a new salt.

## What a default account stores

| Option | Result |
|---|---|
| A salted hash, as in MySQL 8.4 | Clients that know only the native plugin fail. Without TLS, so does the first login of libmysqlclient and mysql2. See the last column below. |
| Only the native hash | MySQL 9 works over TLS, where it sends the password itself, but not without. Existing accounts have this form. |
| A salted and the native hash | Not built. The unsalted hash makes the salt useless, and a first login without TLS still needs RSA. |
| **`SHA1(SHA1(p))` and `SHA256(SHA256(p))`** | Chosen. Every client works, on every gateway and after a restart, and a right password is never sent. |

The second hash is the one that MySQL keeps only in memory. Whoever reads meta's disk or `mysql.user` can guess passwords as quickly as on 3983302; `IDENTIFIED WITH caching_sha2_password` still stores only a salted hash. 3983302 cannot verify the new form, so it is behind the cluster version. `root` is not stored, and has it at once.

## Clients

Measured with a new account for each client and transport. A cell has the result with TLS, then without it.

| Client | 3983302, default | Default, `root`, no password | Native hash | Salted hash |
|---|---|---|---|---|
| `mysql` 9.6 and Python's mysqlclient, with an empty plugin directory | 2059, 2059 | ok, ok | ok, 2059 | ok, 2061 |
| `mysql` 8.4.2, with either plugin first | ok, ok | ok, ok | ok, ok | ok, 2061 |
| npm's mysql2 | ok, ok | ok, ok | ok, ok | ok, refuses to request the key |
| `mariadb`, go-sql-driver, PyMySQL; sysbench with its default transport | ok, ok | ok, ok | ok, ok | ok, ok |
| npm's mysql, and `mariadb` with an empty plugin directory | ok, ok | ok, ok | ok, ok | fails, fails |

Error 2061 is the client's refusal to request the RSA key; with `--get-server-public-key`, `mysql` 9.6 logs in. A native hash could use RSA too, but that would give 2061 to clients that have both plugins and work today.

**The greeting still names the native plugin.** We also built one that names `caching_sha2_password`. It admitted no further client, npm's mysql then failed the check of an account without a password, and three more clients reported a wrong password as a problem with RSA.

## A storm of logins

Measured: the gateway's CPU time from `/proc/PID/stat` while 100 go-sql-driver clients connect and close 2,000 to 5,000 times in all. The cluster and the clients shared 10 cores of a busy Intel Xeon host. Each range covers three alternating runs.

| Login | Without TLS | With TLS |
|---|---|---|
| Default account | 0.20–0.21 ms | 0.79–0.85 ms |
| Salted hash | 0.20–0.26 ms | 0.85–0.88 ms |
| Salted hash, wrong password, before any success | 2.8–3.1 ms, 1.1 cores | 1.9–2.0 ms, 1.9 cores |

The first success caches the fast hash until the password changes, and that hash then also decides wrong passwords. RSA and the salted hash run on at most a quarter of the processors. A login takes such a slot only after its last packet has arrived, so a slow client holds none.

**Tests.** `plugin_negotiation` and `account_logins` in `TestGateway`. `TestPreviousReleaseWorksUntilFinalization` logs in to every account through both releases.
