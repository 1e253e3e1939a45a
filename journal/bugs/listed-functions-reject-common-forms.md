# Listed functions rejected common forms

**Found by** the independent model tester of applications. `REGEXP_REPLACE(s, '[^0-9]', '')` failed once a row had a CRLF, and the manual omitted other rejections.

**Cause.** The check for line terminators took any `^`, `$` or `.` for an anchor or a wildcard.

**Fix.** It ignores escapes and brackets. After a syntax error, `rewriteFunctionSpellings` replaces `SUBSTRING(... FROM ...)`, `TRIM(LEADING FROM s)` and `SIGNED INT`, so a statement that already parsed is unchanged.

**Test.** `TestGateway/application_queries`, `TestGateway/function_spellings`.

## The remaining forms

`rare_forms_are_rejected` and `dump_forms_do_not_restore`, both by independent model testers, showed forms that applications or dumps use. `TestGateway/application_forms` also tests them.

| Form | Fix |
|---|---|
| `RETURNING char(512)`, which MySQL prints for every `JSON_VALUE` in a dump | It is the default, and is removed. |
| `RETURNING` of a number | Evaluated in statements and views. |
| `RAND(seed)` | MySQL's generator. The first version drew an item's numbers before every sort; MySQL does so only if it sorts by a random value. Where it draws another count, as for an alias in `HAVING`, the call is error 1235. |
| `REGEXP_REPLACE` with empty matches, weeks in `STR_TO_DATE` | Evaluated in statements. |
| `!exists(...)` of a MariaDB dump | After a syntax error, `EXISTS` beside an operator gets parentheses. |
| `CHECK (angle <= PI())` | The constant is stored with a cast to the scale at which MySQL compares. |

About 2,600 generated calls then agreed with MySQL 8.4 or were rejected. They also showed two older wrong answers, which are now error 1235:
`JSON_VALUE` was NULL and `JSON_VALID` 0 for text that is a number of over 17 digits, and `(a*|b)+` matched more than in ICU.

**Still rejected.** The new evaluations are refused in a table definition, which 23a1ea9f must be able to evaluate; that includes an index on `JSON_VALUE(... RETURNING UNSIGNED)`.
`a = 1 = 0` is error 1064. Finding its operands among the tokens could misread `SET`, `CASE` or `BETWEEN`, and MySQL's dumps have the parentheses.
