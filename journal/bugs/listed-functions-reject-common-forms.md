# Listed functions rejected common forms

**Found by** the independent model tester of applications. `REGEXP_REPLACE(s, '[^0-9]', '')` failed once a row had a CRLF, and the manual omitted other rejections.

**Cause.** The check for line terminators took any `^`, `$` or `.` for an anchor or a wildcard.

**Fix.** It ignores escapes and brackets. After a syntax error, `rewriteFunctionSpellings` replaces `SUBSTRING(... FROM ...)`, `TRIM(LEADING FROM s)` and `SIGNED INT`, so a statement that already parsed is unchanged.

**Test.** `TestGateway/application_queries`, `TestGateway/function_spellings`.

**Not fixed.** The other forms need new evaluation code; the manual lists rewrites, and `rare_forms_are_rejected` shows them.
