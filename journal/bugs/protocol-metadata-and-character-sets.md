# Character sets and metadata of the protocol differed from MySQL's

Found by the independent model testers of clients and of admitted limits. Each test is a part of `TestGateway`.

| Reproduction | Symptom | Cause and fix | Test |
|---|---|---|---|
| `latin1_login_is_taken_for_utf8` | A latin1 client stored `ɻ` for `É»` | The handshake's character set was ignored. It now applies as `SET NAMES` does. | `login_character_sets` |
| `utf8mb3_session_cannot_read_its_row` | One emoji made every listing fail with 1105 | The engine's encoder is strict. Results now have `?`, and such a session cannot store the character. | `login_character_sets` |
| `column_definitions_differ` | JDBC's `updateRow` wrote the column that an alias named; `BOOLEAN` was an integer | The original names held the aliases, and the length was always 4. Both are now MySQL's. | `column_origins` |
| `zero_date_in_binary_protocol` | Drivers read -0001-11-30 | They recognize a zero date by the length 0, which it now has. | `binary_zero_dates` |
| `errors_have_generic_sqlstate` | 1048 and 1146 had HY000 | The engine sets no state. It is now derived from the number. | `sql_states` |

**Cost.** A client that announces latin1 but sends UTF-8, such as `mariadb` without a locale, now gets error 1235 for input
outside ASCII. An earlier review kept the old behaviour for that client; it cannot be told from a true latin1 client,
whose data was changed.
