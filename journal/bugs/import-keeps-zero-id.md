# Import stored an id of 0, for which `INSERT` generates one

- **Found by** the independent model tester of [the import fixes](import-ignores-check-warnings.md).
- **Symptom.** The import exited with 0 and stored the id 0.
- **Cause.** It chose one of two readings: an export means the id 0, and a file written for `INSERT` means a generated id.
- **Fix.** The value is an error that names its file, its line and `--keep-zero-ids`.
- **Test.** `TestZeroIDNeedsFlag`.
- **Cost.** An export with such a row needs the flag.
