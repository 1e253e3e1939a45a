# One burst of conflicts locked a whole table

- **Found by** an independent model tester: `one_burst_locks_whole_table`. A regression of [the fix for starved retries](retried-transaction-starves.md); no release has it.
- **Symptom.** Ten clients ran one get-or-create at once, and nine got 1213. The next transaction with that read locked the table, so unrelated writes timed out and `SKIP LOCKED` returned no row.
- **Cause.** The hint counted the simultaneous losers of one commit as successive failures.
- **Fix.** A failure counts only if its transaction began after the last counted one, or suffices alone. No guarantee depends on the hint.
- **Test.** The script. `retried_transaction_starves_beside_writers` shows that retries still count.
- **Cost.** Several clients that starve at once need as many attempts as one.
