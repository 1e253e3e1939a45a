# A forwarded statement computed another value

**Found by** the independent testers of transactions and of SQL answers: `forwarded_literal_becomes_parameter` and
`forwarded_literals_become_parameters`.

**Symptom.** `points + bonus * '0.5'` was rounded differently while its row was hot, and `9223372036854775807 + 1` stored a
double instead of failing.

**Cause.** The plan cache replaces literals by placeholders. Forwarding sent that template as a prepared statement, so the home
gateway gave the literals the type rules of parameters.

**Fix.** The client's own text is forwarded, and the home parses it as any session does. A flag for templates in the request would
have fixed only this difference between the two paths.

**Cost.** The home scans the text once more. Plans are still cached.

**Test.** Two steps of `TestForwardedStatementsKeepTheirSession`.
