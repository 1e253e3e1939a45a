# Unquoted names with `$` or outside ASCII were syntax errors

**Found by** an independent model tester: `unquoted_names_are_syntax_errors`. 23a1ea9f has it too.

**Symptom.** `SELECT straße, price$ FROM customers` was 1064.

**Cause.** The parser's tokenizer accepts only ASCII letters, digits and `_` in a word.

**Fix.** After a syntax error, `quoteExtendedNames` quotes those words. It edits tokens, so no string, comment or quoted name changes, and a select item
keeps the text that the client wrote as its name. The limits on nesting measure the quoted text; otherwise a statement above 20,000 bytes would still fail. A variable with such a name is 1235.

**What failed.** The first version read `1.e3ä` as `1.` with the alias `e3ä`, where MySQL returns 1000. A word that may continue a number now stays a syntax error.

**Related.** The same tester saw 1064 for an alias without `AS` in `LOCK TABLES`, which now works, and for `MEMBER OF` and a row alias in `INSERT ... SET`, which are now 1235.

**Test.** `testdata/extended_names.sql` and `missing_syntax.sql` of `TestGateway`; `TestOnlyExtendedNamesAreQuoted`, `TestComplexityLimitCoversExtendedNames`.

**Cost.** Such a statement is parsed twice.
