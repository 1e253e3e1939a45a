# A dead idle gateway failed schema changes with 1205

- **Found by** an independent model tester. For a lease TTL after a gateway's crash, DDL and `LOCK TABLES` with a lower `lock_wait_timeout` got 1205, although no transaction was open.
- **Cause.** A regression of [the fix of `lock_wait_timeout`](lock-wait-timeout-is-ignored.md): `waitForWriters` applied the timeout to all older leases, also to those that no writer retains.
- **Fix.** The wait repeats if its last list had only unretained leases. Those expire within one TTL. The condition for a successful return is unchanged.
- **Cost.** After a gateway's crash, a statement can outlast its timeout by a TTL. docs/sql.md says so.
- **Test.** `dead_gateway_fails_ddl_with_lock_timeout`.
