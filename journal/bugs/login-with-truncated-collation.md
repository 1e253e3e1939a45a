# A login with `utf8mb4_0900_bin` was refused

- **Found by** the independent model tester of SQL fixes (`login_with_0900_bin_refused`). It was a regression of the fix in
  [protocol-metadata-and-character-sets.md](protocol-metadata-and-character-sets.md).
- **Symptom.** Error 1235 named `macroman`.
- **Cause.** A handshake has one byte for the collation, so 309 arrives as 53. The driver sends `SET NAMES` next, but the login had
  already refused every character set without an encoder.
- **Fix.** The login succeeds. Until `SET NAMES`, input and result values outside ASCII are error 1235.
- **Test.** `TestGateway/truncated_login_collation`.
- **Cost.** None.
