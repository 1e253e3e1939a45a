# One large value delayed KILL and timeouts

**Found by** a model tester; the script is `large_value_delays_timeout`.

**Cause.** The context was checked only between values. `encoding/json`, a collated comparison and up to 2^28 steps of a regular expression ran without a check.

**Fix.** JSON text of 1 MiB or more is decoded token by token. A comparison, `LIKE` and case folding check the context as they go. A search of over 2^24 steps reads its text through the cancellable reader.
`JSON_VALID` and `JSON_VALUE` pass a cancellation on instead of taking it for invalid text.

Seconds until a timeout of 0.1 s took effect, in one run each on an overloaded host:

| Expression | Before | After |
|---|---|---|
| `JSON_LENGTH` of 10 million elements | 2.3 | 0.1 |
| `=` on two texts of 30 MB | 1.5 | 0.1 |
| `REGEXP_REPLACE` of 1 MB with `(a\|b){1,40}c` | 2.9 | 0.1 |
| `REGEXP_REPLACE` of 30 MB | 6.3 | 0.7 |

A single linear pass is still not interrupted. On 30 MB that took 0.7 s for a sort key, 1.0 s for `REPLACE` and 1.6 s for `CONVERT` to latin1.

**The option that lost.** Abandoning a goroutine would interrupt every function, but its time and memory would outlive the statement's budget.

**Tests.** `TestOneLargeValueIsCancellable` and `TestLargeJSONTextHasSameGrammar`.

**Cost.** That `JSON_LENGTH` took 8.8 s instead of 3.2 s without a timeout. Stored documents, of at most 16 MiB, keep the faster decoder.
