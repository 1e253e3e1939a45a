# A string that is no integer kept the derived types of other parameters

**Found by** a model, with random prepared expressions: `fractional_text_keeps_parameter_types`.

**Symptom.** `ROUND(?, 6) / (n + ?)` with 3 and `'1.5'` had ten fractional digits, and four in MySQL.

**Cause.** MySQL converts a string to a number before it checks the type, and prepares again unless that is a signed 64-bit integer. `recordTypeMatch` ignored strings.

**Fix.** It follows that rule, also for the integer arguments of functions. Of 280 combinations of a position and a string, each then had MySQL's digits or error 1235.

**Wrong guess.** That only a fraction or an exponent matters. An overflow and `'x'` do too.

**Test.** The script.
