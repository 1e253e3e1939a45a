# Every account change rewrote all accounts

- **Found by** the independent model tester of dependencies (`account_changes_exhaust_meta_memory`, `etcd_transaction_limits_reach_clients`).
- **Symptom.** With 5,000 accounts, each `GRANT` added 2.6 MiB to every meta node. Above 8 MiB of accounts,
  `CREATE USER` closed the connection.
- **Cause.** The accounts were one etcd value, and etcd keeps thousands of log entries whatever their size. A
  transaction that was never sent counted as an unknown outcome.
- **Fix.** 1,000 shards by the hash of the user name; a change writes those that differ. The old key, now empty, still
  orders changes and is what gateways poll. The first change moves its contents. An oversized statement gets 1235.
- **Rejected.** With a key per account, a statement on over 1,024 accounts, and the migration, would not be atomic.
- **Test.** `TestAccountStorage`.
- **Cost.** A new format. Every gateway still reads all accounts after a change: with 5,000 accounts a `GRANT` took
  about 0.2 s on a heavily loaded machine, and the meta nodes stayed below 70 MiB over 1,000 grants. Large table descriptors are still written whole.
