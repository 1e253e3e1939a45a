# An upgrade keeps what earlier releases have stored (open)

**Found by** the model-run audit of the released code.

**Damaged definitions, ids and accounts.** An earlier release stored a `CHECK` without its parentheses, or a child row with another parent's id. Those bytes are equally
the correct result of another statement, and the original text was not kept. No migration can distinguish the two, so none was written. The changelog lists what to compare with the application's sources.

**False duplicates.** A unique prefix key of 22dcf4d holds a number of weights, where MySQL counts characters. In a prefix of 2, `'ßa'` and `'ßb'` have the same encoding.
In a primary key, both rows would have one key. In an index, verification and later writes take two entries with one prefix for a duplicate.
So the second row cannot be stored until the key is written again, which a rebuild, `TRUNCATE` and `import` do. A plain write used to fail with 1062, which claims that the row exists.
Every write now compares both rows' values, and fails with 1235 if they differ. For an outdated primary key that costs a read of each new row's key.

**Test.** `TestOutdatedPrefixKeyReportsOnlyTrueDuplicates`.
