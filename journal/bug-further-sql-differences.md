# Further differences from MySQL (open)

Found by the independent model testers of clients and of SQL results, and by the fuzzer. **No fix was tried**, except for the first.

| Difference | Expected failure |
|---|---|
| `int_column = ''` fails a strict write with 1292. Accepting it made 76 cells of `TestMatrix` differ. | `rare_forms_differ_from_mysql` |
| Adjacent string literals, and a `DATE` literal, have another column name. | The same, for the first |
| A recursive integer exceeds its anchor's type, where MySQL reports 1264. | The same |
| A stored literal keeps characters that `character_set_connection` lacks. | The same |
| An `UPDATE` to an equal JSON document counts as a change. `IN` over a `UNION` of mixed types matches other rows. | `values_differ_from_mysql` |
| The patterns `[\t-\v]` and `[\x00-\v]`, and later occurrences of `\b[a-z]*`, have other matches. | None |
| Since [the fix of date literals](bug-temporal-literals-match-other-rows.md), an indexed `DATE` matches a midnight with an offset in a list. MySQL matched it on one table and not on another. | None |
| Fuzzer seed 21000119: in a `UNION` with `NULL * 999.99`, MySQL returns the `DECIMAL` -0.01 as -0.010000000000000009. Here it stays -0.01. | None |

**A lead, from reading only.** `KILL QUERY` of a `DROP TABLE` that waits for another may close its connection.

`TIME = @v`, a zero `TIMESTAMP` and `GROUP_CONCAT(... ORDER BY RAND())` [differ too](../docs/expressions.md#known-differences-from-mysql), and have no test.

## The fuzzer on 45ed61a

Seeds 22000000 to 22001049 ran 1,046,496 statements. With matching types, 1.74% were rejected; one run of 50 seeds exceeded 2%. Eight executions in six seeds differed.
Their causes are unknown, and only `test/differential -seed` reproduces them.

| Seed | Difference |
|---|---|
| 22000167, 22000973 | `IN` or `NOT IN` with a `TIME` and another type matches one more row. |
| 22000253 | A `DATE` is not less than `YEAR` of a `TIME`. |
| 22000669 | A `DECIMAL` in a `UNION` with NULL has fewer trailing zeros. |
| 22000852 | Under `DISTINCT`, `REPLACE` of two `LEFT` calls returns `a__`, and MySQL `a_`. Only this seed has matching types. |
| 22001010 | `JSON_LENGTH` of a binary string inside `NOT IN` gives no error 3144. |
