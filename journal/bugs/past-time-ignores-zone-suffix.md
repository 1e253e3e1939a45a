# `AS OF` ignored a zone after the time

Found by an independent model tester: `past_time_ignores_zone_suffix`. 23a1ea9f has it too.

**Symptom.** `AS OF ?` with `... +0200`, or outside UTC with `...Z` or `... UTC`, read the snapshot of another time, with only warning 1292.

**Cause.** The time was cast to `DATETIME`, which cuts off what it cannot parse.

**Fix.** A string's `Z`, `UTC`, `GMT` or numeric offset replaces the session's zone. Any warning of the expression or of its cast is error 1210.
An error for every suffix would have been shorter, but `Z` and the `UTC` that `backup create` prints gave the right rows in a session in UTC.

**Cost.** An expression without a suffix is evaluated twice, as text and as a time.

**Test.** `TestGateway/past_zones`.
