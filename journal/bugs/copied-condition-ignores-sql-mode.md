# A copied condition ignored sql_mode

- **Found by** an independent model tester: `copied_condition_ignores_sql_mode`.
- **Symptom.** Without `NO_ZERO_DATE`, `SKIP LOCKED` omitted an unlocked row with a zero date.
- **Cause.** The copy of a condition, which also serves validation, ran in a session with the default mode.
- **Fix.** It gets the statement's mode, which is also part of the description by which a statement counts as repeated.
- **Test.** The script.
