# Parameters lost their declared or derived types

Found by the independent model testers of SQL answers and of clients.

| Reproduction | Symptom | Cause | Fix |
|---|---|---|---|
| `typed_parameter_becomes_text`, `parameter_types_become_text` | A `DELETE` with a `DATETIME` parameter compared text; a `BLOB` changed its bytes | Every such value was bound as text | `ParseParameter` keeps the declared type |
| `decimal_parameter_has_scale_30` | 19.99 was stored as text with 30 decimals | One type served all decimals | The value's own scale |
| `string_parameter_compared_as_double` | `CASE id WHEN ?` gave a row its neighbour's value above 2^53 | A simple `CASE`, `FIELD` and the left side of a list derived no type | They convert the parameter |
| `parameter_ignores_enclosing_type` | `VALUES (? + ?)` rounded to a `DOUBLE` | Calls are bound from the leaves up | `propagateKind` binds such a call again |
| `parameter_definitions_lose_integers` | With mysql2, `SET ref = ref + ?` rounded a `BIGINT` | That driver sends a JavaScript number as a `DOUBLE` unless the reply to `COM_STMT_PREPARE` names an integer | The reply names the derived integers |

The first attempt only kept the declared types. A comparison of about 1,900 combinations of a value and an expression with
MySQL 8.4 then showed new differences: a `DATETIME` gained `.000000` in `CAST(? AS CHAR)` and `FIELD`, and a `BLOB` beside
a number or a date stayed binary. MySQL reads those as text, and now so does rangefill.

Treating an integral `DOUBLE` as an integer was rejected: `n * ? / 100` with a true 50.0 would differ from MySQL.

**Tests:** `TestGateway/declared_parameter_types`, `derived_parameter_types` and `described_parameter_types`.

**Cost:** comparing a numeric column with a date or time parameter is error 1235, as it is for a typed literal. So is comparing a date parameter
with a text that has digits but is no date.

**Still different:** a parameter whose type makes no sense in its position, such as a `TIME` in `DATE(?)` or the number 7 in
`COALESCE(?, date_column)`. MySQL drops the fraction of a `DATETIME` parameter in a string column; rangefill keeps it.
