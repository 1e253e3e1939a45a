# The name of a first select item lost its NOT

**Found by** the independent model tester of applications. `SELECT NOT deleted ... ORDER BY deleted` sorted by the negation.

**Cause.** The parser starts the text one character after the preceding token, and the tokenizer reads ahead after `NOT`. `SELECT!deleted` lost its operator likewise.

**Fix.** `restoreFirstItemText` adds the prefix.

**Test.** `TestGateway/application_queries`.
