# Bytes that are not UTF-8 equalled U+FFFD

- **Found by** the independent model tester of admitted limits (`invalid_utf8_matches_replacement_character`).
- **Symptom.** `DELETE ... WHERE name = ?` with `caf\xE9` deleted the row of `caf` and U+FFFD.
- **Cause.** The collations decode each invalid byte as U+FFFD.
- **Fix.** Error 3854 where such text is compared or passed to a function of characters.
- **Rejected.** Validating every string parameter: go-sql-driver sends binary values as strings. For the same reason `CONCAT` is exempt.
  Another weight for invalid bytes would change stored keys.
- **Test.** `TestGateway/invalid_text_parameters`.
- **Cost.** One more pass over each compared string. MySQL returns no rows instead of the error.
