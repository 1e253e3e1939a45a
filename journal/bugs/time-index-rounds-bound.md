# An index on a TIME column lost rows

- **Found by** the independent model tester of SQL answers (`time_index_rounds_bound`).
- **Symptom.** `ends_at > TIME(scanned_at)` for 09:59:59.750 missed the row of 10:00:00, only with the index. `DELETE` missed rows too.
- **Cause.** `convertBound` rounded the bound to the column's precision and called it exact.
- **Fix.** It encodes the unrounded value, as it does for `DATETIME`. The bounds of numbers already report their rounding.
- **Test.** `TestGateway/compared_bounds`.
- **Cost.** None.
