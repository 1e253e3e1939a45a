# A sum that shares its window with `MAX` differed in a repeated hour

**Found by** an independent model tester: `shared_window_differs_in_repeated_hour`.

**Symptom.** With `MAX(n) OVER w, SUM(n) OVER w`, the sum included rows that MySQL's does not.

**Cause.** MySQL [reads the frame again](repeated-hour-selects-other-rows.md) for all functions of a window that has a `MIN` or a `MAX`.

**Fix.** Such a function is error 1235, only for a partition whose local times are out of order.

**Failed attempt.** Giving all functions of the window that frame matched MySQL for `OVER w`, except for `CUME_DIST` and `PERCENT_RANK`. It broke `OVER (w)`, which is a separate window in MySQL and has the same syntax tree here.

**Tests.** The script, and `testdata/repeated_hour.sql` of `TestGateway`.
