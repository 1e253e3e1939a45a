# Four statements had the wrong transaction boundary or mode

- **Found by** an independent model tester: one find and three leads.

| Symptom | Cause | Fix |
|---|---|---|
| `SET autocommit = 1, autocommit = 0`, and the reverse, did not commit. | Only the values before and after the statement were compared. | Each change from 0 to 1 counts. |
| `SET transaction_isolation = 2` selected `SERIALIZABLE`. | The number was an index into the list of supported levels. | It has MySQL's meaning. 0 is rejected like `READ-UNCOMMITTED`. |
| `START TRANSACTION READ ONLY, WITH CONSISTENT SNAPSHOT` was 1064. | The parser takes one option. | `sqlparse` reads the list. |
| An implicit commit with an unknown outcome, before a statement that the parser rejects, was reported as error 1105. | Only the path of parsed statements closed the connection. | Every error of a command passes `reportError`. |

- **Tests.** `TestGateway/client_sessions`, `read_only_snapshot_is_syntax_error` and `rejected_ddl_hides_unknown_commit`.
