# `ALTER TABLE` rewrote a `LEAST` that the user wrote

**Found by** an independent model tester: `written_least_is_taken_for_digit_limit`.

**Symptom.** `ROUND(n / d, LEAST(places, 4))` became `LEAST(places, 7)` after a `MODIFY` of `n`, and the rows got other values. `ROUND(n / d, '10')` failed each `INSERT`.

**Cause.** [The limit of digits](definition-keeps-quotient-digits.md) was a call that users also write. It is in no release.

**Fix.** The limit repeats its scale, as in `least(6, 4, 4)`, and a count that is no number is cast first.

**Tests.** The script, and `testdata/rounded_quotients.sql` of `TestGateway`.
