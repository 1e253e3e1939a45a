# A multi-statement query took quadratic time

- **Found by** the independent model tester of limits (`multi_statement_quadratic_parse`).
- **Symptom.** Of 40,000 inserts in one packet of 8 MB, about 950 completed in 90 s.
- **Cause.** The complexity check of each statement scanned the rest of the packet.
- **Fix.** `Parse` first finds the end of the statement, by a scan that allocates no tokens, and checks only that part.
- **Test.** `TestParseDoesNotExamineLaterStatements`.
- **Cost.** One more scan of a statement above 20,000 bytes.
