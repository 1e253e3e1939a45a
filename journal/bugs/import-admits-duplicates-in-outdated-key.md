# An import stored duplicates in an outdated key

**Found by** the independent model tester of builds and tools. An import into an empty table of 22dcf4d stored `kg` and `㎏` in a unique key, where `INSERT` gives 1062.

**Cause.** The import kept the old key encoding, in which equal texts can differ, and compares only bytes.

**Fix.** It replaces every keyspace, so it takes the current encodings through the function that `TRUNCATE` uses.

**Cost.** An index expression is then evaluated by the current rules, which reject a few values.

**Test.** `TestImportReplacesOutdatedKeyEncodings`.
