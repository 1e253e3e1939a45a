# `LAST_INSERT_ID(id)` changed a key of 2^63 or more

- **Found by** an independent model tester (`last_insert_id_changes_large_key`).
- **Symptom.** `ON DUPLICATE KEY UPDATE id = LAST_INSERT_ID(id)` stored 9223372036854775807. `@@identity` was negative, and a date became its Unix time.
- **Cause.** The engine's function converts its argument to a signed integer and ignores the overflow. It also returned a signed value under an unsigned type.
- **Fix.** `scalar` converts the argument, and the function and both variables are unsigned. As in MySQL, storing `LAST_INSERT_ID(-1)` in a signed column is now error 1264.
- **Regression.** The first fix read `0x10` as text, because a wrapper hid the literal (`last_insert_id_reads_hex_literal_as_zero`, by an independent model tester). The conversion is now inside the wrapper.
- **Tests.** The script, and `TestGateway/client_sessions`.
