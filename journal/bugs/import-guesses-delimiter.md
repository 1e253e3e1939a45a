# Import split a file without a header at the wrong delimiter

- **Found by** the independent model tester of clients (`import_guesses_delimiter`).
- **Symptom.** `A-100;19,99` was stored as `A-100;19` and 99.00, with exit status 0.
- **Cause.** `usePositions` took the first delimiter that made the first line a valid row.
- **Fix.** It tries all delimiters, and fails with `--delimiter` if two give a valid row.
- **A proposal that was too weak.** Comparing only the first line misses `A-100;1,234`: under the true delimiter the number
  is ambiguous, so only the wrong one is valid. A delimiter therefore counts if any record of the first chunk is valid
  under any value of `--decimal-separator` and `--date-order`.
- **Test.** `TestAmbiguousDelimiterIsRejected`.
- **Cost.** Such files need the flag.
