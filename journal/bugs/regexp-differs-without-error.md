# Regular expressions had other matches than in MySQL

**Found by** the independent model tester of clients. `[[:punct:]]` matched `$` and `+`, `\v` missed a line feed, and `REGEXP_SUBSTR(s, '[^,]*', 1, n)` returned another field.

**Cause.** Go's classes differ from ICU's, and Go omits an empty match directly after another match.

**Fix.** Statements and defaults translate the pattern and add those matches. An existing `CHECK` or index keeps its values, no query reads such an index, and a new one is rejected.
The [rejection of a vertical tab](regexp-misses-vertical-tab.md) no longer applies in a table definition, where it kept a stored row from being deleted.

**Test.** `TestGateway/regexp_dialect`.

**Cost.** A query also reads no index whose pattern is a column. A later occurrence of a pattern that matches an empty string compiles a second expression for each row.
