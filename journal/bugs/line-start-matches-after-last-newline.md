# A multiline `^` matched after a final LF

**Found by** an independent model tester: `line_start_matches_after_last_newline`.

**Symptom.** `REGEXP_REPLACE('a\nb\n', '^', '>', 1, 0, 'm')` appended a third `>`, and `REGEXP_INSTR` found a third line.

**Cause.** RE2 starts a line at the end of a text that ends in LF. MySQL's ICU does not.

**Fix.** If a match of the pattern can end at such a `^`, the search replaces the final LF with a CR, and uses a pattern that matches a CR wherever it matched an LF.
Only `^` tells them apart, and text with a CR of its own was already rejected for such a pattern.

**Rejected.** Dropping an empty last match misses `\n^`, and is wrong for `^|x*`. Error 1235 would refuse the ordinary way to prefix each line.

**Cost.** The pattern is compiled again for each such text. A `CHECK` or an index keeps RE2's values, so a new one with such a pattern is error 1235, and no query reads an existing one.

**Tests.** The script, and `testdata/regexp_dialect.sql` of `TestGateway`. 7,741 random multiline patterns gave MySQL's results in all four functions.
