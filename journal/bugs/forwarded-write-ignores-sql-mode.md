# A forwarded write ran under the rules of another release

Found by an independent model tester: `forwarded_write_stores_zero_date`.

**Symptom.** During a rolling upgrade from 3983302, writes of a zero date to a hot row committed, although the session's `sql_mode` forbade them.

**Cause.** The sender passes only the variables that differ from its defaults, and the row's home gateway had other defaults.

**Fix.** Sending `sql_mode` would have left every other difference between two releases, such as a corrected function. A gateway now chooses a home only among those of its own release,
and fails the requests of any other, whose sender then runs the statement itself.

**Cost.** While gateways of two releases run, a hot row has a home in each, and their commits conflict.

**Tests.** The script, and `TestHomeRunsOnlyStatementsOfItsRelease`.
