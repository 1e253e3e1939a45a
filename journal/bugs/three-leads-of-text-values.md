# Three text values differed from MySQL

**Found by** an independent model tester, as leads.

| Symptom | Cause | Fix |
|---|---|---|
| A generated `VARCHAR AS (ROUND(price, 4))` stored `1.5000` for MySQL's `1.50`. | Only an expression with a division got [the limit of digits](definition-keeps-quotient-digits.md). | That of a string column gets it too. |
| A statement prepared under `utf8mb3_bin` compared `é` and `É` as equal after `SET NAMES utf8mb4`. | Each parameter outside ASCII took the current collation. | One that `utf8mb3` can hold keeps the prepared collation. |
| In `JSON_TABLE`, a `BINARY(3)` was not padded, and a `BLOB` ignored letter case. | They got the connection's collation. | Error 1235. `VARBINARY` had failed already. |

**Tests.** `testdata/rounded_quotients.sql` and `testdata/item_forms.sql` of `TestGateway`.
