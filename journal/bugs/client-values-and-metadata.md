# Values, names and definitions changed between the client and the gateway

- **Found by** an independent model tester, by comparison with MySQL 8.4.

| Script or symptom | Cause | Fix |
|---|---|---|
| `binary_login_converts_text` | The handshake left `collation_connection` at `utf8mb4`. | It selects `binary`, as `SET NAMES` does. |
| `datetime_parameter_loses_offset` | The decoder ignored the last two of 13 bytes. | The parameter becomes a string with its offset. MySQL applies the offset when it stores the value, but not when it compares; here both apply it. |
| A fractional `DOUBLE` was rounded into a `YEAR` or a `BIT`, also as a literal. | Both used the rule of integers. | Statements truncate, after the range check of a `YEAR`, which the first fix skipped (`year_accepts_double_out_of_range`). Defaults and generated columns still round, because rows and index entries hold their results. |
| `column_names_ignore_result_character_set`, and likewise error messages | Only values were encoded. | `EncodeMetadata` |
| `column_type_loses_backslash` | The engine escapes only quotes in members. | The listings escape as `SHOW CREATE TABLE` does. |
| `listings_misdescribe_definitions` | With `ON UPDATE`, only a bare `CURRENT_TIMESTAMP` counted as a generated default. The engine compares only the last column of a parent key. | Every expression counts. The first key with the referenced columns in their order is named. |

- **Tests.** The scripts, and `TestGateway/binary_login`, `offset_parameters`, `encoded_metadata` and `client_sessions`.
