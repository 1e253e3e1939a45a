# `cluster verify-rows` had no `--json`

An independent model tester noticed that, against the manual's statement that every reporting command takes the flag. The command was added without it.

**Fix.** It prints the table, the count and the violations, and keeps its exit status. With the flag it holds the violations in memory.

**Test.** `TestVerifyRowsPrintsJSON`.
