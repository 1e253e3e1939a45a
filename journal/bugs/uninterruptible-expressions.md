# Work that outlived KILL

Covers `statements_survive_kill`, which the independent tester of limits found, and the gaps that the [gateway review](../review-of-gateway.md) recorded.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| `SHOW ... WHERE EXISTS (...)` with 40 levels ran after `KILL` | The subquery of `EXISTS` is not in a field of an interface type, so the rejection missed it and the engine planned it. | Error 1235, as documented | `TestQueryCostIsBounded` |
| So did `JSON_CONTAINS` of a long string in a long array | Both operands were encoded for each pair, and only the outer loop checked the context. | Types are compared first, and each pair checks. | `TestContainmentDoesNotEncodeLargeOperands` |
| `REGEXP_REPLACE` could take as long to stop as it had run | It repeated an uninterruptible search for twice as many matches. | After the bounded first search, it continues through a cancellable reader, one character early for `^` and `\b`. | `TestLaterMatchesAreCancellable` |
| A JSON text took many times its size | The parser's elements were outside the budget. | They are counted and charged before it runs; error 1038. | `TestQueryCostIsBounded` |

A time limit on regular expressions, as MySQL has, was rejected: an index expression must have the same result on every node.

Not changed: the parser, the weights of one string and the copies of a commit cannot be interrupted. Each is linear in at most 64 MiB. The last two, a stored
document that is decoded, and a parsed one that no operator keeps are not charged, so only the watchdog limits them.
