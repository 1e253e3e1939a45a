# System variables were missing or showed defaults

- **Found by** the independent model tester of applications, and by comparing `SHOW VARIABLES` with MySQL 8.4.
- **Symptom.** `@@identity`, `@@warning_count`, `@@error_count` and `@@innodb_read_only` gave error 1193. `@@timestamp` was 1000,
  `@@pseudo_thread_id` and `@@protocol_version` were 0, and `@@lc_time_names` was empty. `SHOW VARIABLES` had 0 for `last_insert_id`, and
  `utf8mb4_0900_bin` for the collation of every database.
- **Cause.** The engine holds variables as constants in a map.
- **Fix.** `computed_variables.go` derives them from the session, for `@@name` and for `SHOW VARIABLES`.
- **Limit.** Most variables of InnoDB and of replication still give 1193. `@@warning_count` counts the rows of `SHOW WARNINGS`, so it omits those beyond `max_error_count`.
- **Test.** `TestGateway/computed_variables`.
