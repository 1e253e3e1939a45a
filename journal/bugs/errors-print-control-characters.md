# A command's final error printed a row's control characters

Found by an independent model tester: `job_watch_prints_control_characters`.

**Symptom.** `job watch` and `sql -e` ended with an error that quoted a duplicate value, whose escape sequences reached the operator's terminal.

**Cause.** Reports escaped users' text, but the one function that prints every command's error did not.

**Fix.** That function escapes each line. A value can still contain a line break, because errors of several lines are common.

**Test.** The script.
