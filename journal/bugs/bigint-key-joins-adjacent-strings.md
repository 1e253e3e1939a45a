# A join of a BIGINT with a string matched adjacent ids

**Found by** the independent model tester of applications. With ids near 1.2e18, `DELETE o FROM orders o JOIN events e ON o.id = e.subject` for one `VARCHAR` subject removed all 50 orders. MySQL removes one. 3bddb47 has the bug too.

**Cause.** An integer and a string are compared as `DOUBLE` values, of which one stands for 256 such ids. MySQL has that rule too, but converts the string to an integer when its plan looks it up in a key.
With a column that has no key, MySQL 8.4.2 also matches all 50.

**Fix.** Wherever MySQL's answer depends on that choice, the comparison is exact: in a conjunct `=` or `<=>` between tables, and in `IN (SELECT ...)`. Equal `DOUBLE` values from 2^53 on are compared again as decimals.
Hash keys and key ranges stay those of the `DOUBLE`, since the filter follows both.

**Options that lost.** Error 1235 would refuse a common join. Being exact only if the column has a key would let `CREATE INDEX` change an answer.

**Test.** `TestGateway/joined_string_ids`.
