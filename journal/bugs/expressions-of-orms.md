# Expressions and metadata that ORMs use

**Found by** the independent model tester of clients, as leads and as `substring_retains_whole_value`.

| Symptom | Cause | Fix |
|---|---|---|
| `document = COALESCE(?, document)` was false | Beside JSON, MySQL parses a string parameter | It is parsed where the result is used as JSON. As text it keeps its spelling, as in MySQL. |
| `FIELD(datetime, ?)` matched a string that MySQL misses | MySQL converts the parameter and compares texts | The same for a `DATE`, else 1235 |
| SQLAlchemy's `as_integer()` was error 1235 | `CASE document WHEN 'null'` was compared as JSON, so `TestMatrix` had excluded it | It compares the text, or a `DOUBLE` |
| `bigint IN (1, '2', NULL)` was error 1235 | MySQL compares such a list as `DOUBLE` | Rejected only from 2^53 |
| JDBC reported four times the length of a `VARCHAR` | Inferred: the column had the default collation, which the driver does not know. Its length also ignored the result's character set. | The connection's collation, and the length in its character set |
| Sorting 400 values of `LEFT(body, 20)` failed with 1038 | Each shared the memory of its argument of 1 MB | A result of less than half an argument is copied |

**Tests.** `TestGateway/orm_expressions`, `TestGateway/result_column_length`, `TestSubstringDoesNotShareItsArgument`. **Cost.** That copy.
