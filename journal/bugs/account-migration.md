# Accounts from format 3 could not be changed or revoked

- **Found by** the independent model tester of locks and accounts (`upgrade_blocks_account_changes`,
  `upgraded_escaped_grant_not_revocable`).
- **Symptom.** After an upgrade with 36,700 accounts, every account change failed with 1235. A stored grant on `s\_m` gave no
  access, and its `REVOKE` failed with 1141.
- **Cause.** The first change wrote all shards in one etcd transaction, and they exceed the single value. Statements were
  unescaped, but stored grants were not.
- **Fix.** The unchanged accounts are first copied to shards in batches. Readers ignore the shards until the last batch
  empties the single value. Loading that value unescapes its database grants.
- **Test.** `TestAccountMigration`.
- **Cost.** Such a grant takes effect with the upgrade.
