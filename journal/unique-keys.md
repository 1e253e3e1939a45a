# Unique prefixes, and failing a unique build early

## A prefix has two jobs

A prefix index must find every matching row, and a unique one must reject what MySQL rejects. The first
encoding normalized the text and then cut it, which serves lookups: equal values get equal keys. MySQL cuts
first. `'ßa'` and `'ßb'` therefore collided in `v(2)`, and `'Ann Lee'` and `'Ann '` did not in `v(4)`.

| Option | Verdict |
|---|---|
| Reject unique prefixes under collations with expansions | That includes the default, and `UNIQUE (email(191))` is common. |
| Keep the lookup key, and append MySQL's | Neither equivalence contains the other, so duplicates would not be adjacent. |
| **Cut first, and look up an interval** | A key is then a prefix of the normalized value, and at least as long as before. |

An ignorable character inside the prefix would make the key shorter, and a lookup would need one span per
shorter prefix. Such a value is rejected if it is also longer than the prefix.

The property test found one more case at once: under `utf8mb4_unicode_ci`, other characters have the weight of a
space, so the lower bound trims by weight.

Only unique text prefixes changed their bytes. The version is stored per key all the same, and a key of a
newer version is refused.

## Duplicates before the validation

From `write_only` on, a unique build rejects the application's duplicate writes, also when it is bound to fail.
Equal neighbours in the sample, a run or a merge are now candidates. They were read at different times, and
a value may have moved between two rows, so both rows are read again at one new timestamp before the build
fails. The validation still decides success.

## Size estimates for few distinct values

The entries of a frequent value are adjacent rows, which a sample never shows. The estimate now takes their
size from the trial runs, and extrapolates only the rest. `rangefill index estimate` against `range list`, measured on 8 million rows:

| Key | Error |
|---|---|
| ENUM of 4 values (+46% before, on other data) | +3% |
| Integer, 95% NULL (+28% before, on other data) | +4% |
| Both | +2% |
| Email address; its prefix of 6; its `LOWER` | +1%; +9%; -1% |
