# One text of 20 digits failed a query with `JSON_VALID`

**Found by** an independent model tester: `json_valid_fails_on_long_digits`. A regression of [an earlier fix](listed-functions-reject-common-forms.md), in no release.

**Symptom.** `WHERE JSON_VALID(content) AND content->>'$.color' = 'red'` was error 1235 if any row held a bare number of over 17 digits.

**Cause.** The parser rejected that text because MySQL may read another last digit, even for a call that does not return the number.

**Fix.** `JSON_VALID` accepts it, and `JSON_EXTRACT` and `JSON_VALUE` reject it only if their path matches. Table definitions are unchanged, because stored rows and index entries hold their values: there `JSON_VALID` of such a text is still 0.

**Tests.** The script, and `testdata/application_forms.sql` of `TestGateway`, which had expected the error and now has MySQL's value.
