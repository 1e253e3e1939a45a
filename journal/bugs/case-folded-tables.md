# A transaction confused two tables

**Found by** the independent model tester of transactions: `transaction_confuses_case_folded_tables`.

**Symptom.** After a read of `latency_µs` (U+00B5), `DELETE FROM latency_μs` (U+03BC) emptied the first table.

**Cause.** The catalog identifies a name by its lower case. A transaction looked for its leased tables by Unicode case folding,
which equates more names.

**Fix.** It uses the catalog's comparison, `catalog.IsSameName`. The planner still folds the aliases within one statement, so a
join of two such tables needs an alias.

**Test.** `TestGateway/case_folding`.
