# JSON results ignored `character_set_results`

- **Found by** the independent model tester of SQL fixes.
- **Symptom.** A latin1 client received a document in UTF-8, and read `Ã©` for `é`.
- **Cause.** `FormatResult` converted only the types that have a collation.
- **Fix.** It converts JSON too.
- **Test.** `TestGateway/json_result_character_set`.
- **Cost.** As in MySQL 8.4, a character that the client's set lacks becomes `?`, such as an emoji under `utf8mb3`.
