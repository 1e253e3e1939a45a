# A truncated index value made `REPLACE` delete another row

**Found by** an independent model tester: `truncated_expression_key_replaces_row`.

**Symptom.** Under a unique index on `CAST(name AS CHAR(8))`, a `REPLACE` of `northern-lights` deleted the row `northern`. MySQL returns error 3751.

**Cause.** The evaluator of index expressions cleared its warnings.

**Fix.** The value is unchanged, and the first warning is returned beside it. A new entry fails in strict mode, in a build, in a rewrite and in an import.
The removal of an entry, a restore and a verification ignore the warning, so existing rows stay readable and removable. MySQL fails even their `DELETE` in strict mode.
`index verify` lists them, and still passes: the index matches its table, and a failure would stop queries from using it.

**A check of the written entries is not enough.** An upsert finds its duplicate by the truncated value and then writes only the other row. The inserted row is therefore checked before that search.

**Other stored expressions.** 36 expressions that warn or round were compared with MySQL 8.4 as an index, a stored and a virtual column, a `CHECK` and a default, each in an `INSERT` and an `ALTER TABLE`. Only the index accepted a row that MySQL rejects.

| Wrong guess | Result |
|---|---|
| Every warning is an error in MySQL. | It indexes 0 for a JSON `null`, array or object as a number. That is accepted here too. It also accepts the JSON string `"x"`, which is rejected here. |
| Every warning here is one of MySQL's. | `HOUR(s + INTERVAL 1 DAY)` of a date without a time warned only here. It no longer does in an index. |

An index of the first key encoding uses the engine's functions, so its text is evaluated a second time with the current ones, only for the warning.

**Tests.** `testdata/expression_warnings.sql` of `TestGateway`, the script, and `truncated_expression_key_stays_usable`.
