# A `TIMESTAMP` near its limits could not be read outside UTC

**Found by** an independent model tester: `timestamp_near_limit_is_unreadable`.

**Symptom.** `2038-01-19 03:14:07` gave error 1105 east of UTC.

**Cause.** The engine checked the range of the type when it printed the local time.

**Fix.** `FormatResult` prints those years itself.

**Test.** The script, and `testdata/repeated_hour.sql` of `TestGateway`.

**Cost.** None.
